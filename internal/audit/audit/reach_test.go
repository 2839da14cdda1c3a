package audit

import (
	"testing"
	"time"
)

// Servers 0 and 1 audit each other while they are cut off from the other four, which see both as offline.
func TestVerifiedSinceRestartsWhenAPartitionHeals(t *testing.T) {
	const serverCount, isolatedCount = 6, 2
	f := newFixture(t, serverCount, serverCount)
	for range 20 {
		f.runRound(0, 0, serverCount)
	}
	statements := f.statements
	f.statements = statements[:isolatedCount]
	for range 30 {
		f.runRound(0, 0, isolatedCount)
	}
	if status := f.snapshot.Servers[0]; status.State != Verified {
		t.Fatalf("cause=%s in the partition, expected a verified server", status.Cause)
	}
	healedAt := f.now
	f.statements = statements
	for range 20 {
		f.runRound(0, 0, serverCount)
	}
	for _, status := range f.snapshot.Servers {
		if status.State != Verified || status.VerifiedSince.Before(healedAt) || !status.MayBeEarlier {
			t.Errorf("server=%d state=%s verifiedSince=%v mayBeEarlier=%t, expected an uncertain time after %v",
				status.Index, status.State, status.VerifiedSince, status.MayBeEarlier, healedAt)
		}
	}

	f.statements = statements[:serverCount-1]
	for range 20 {
		f.runRound(0, 0, serverCount-1)
	}
	f.statements = statements
	for range 5 {
		f.runRound(0, 0, serverCount)
	}
	if status := f.snapshot.Servers[serverCount-1]; status.State != Verified || status.MayBeEarlier || f.now.Sub(status.VerifiedSince) > time.Minute {
		t.Errorf("state=%s verifiedSince=%v mayBeEarlier=%t after the server's own outage, expected an exact time", status.State, status.VerifiedSince, status.MayBeEarlier)
	}
}
