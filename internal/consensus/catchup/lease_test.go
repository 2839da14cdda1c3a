package catchup

import (
	"context"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/lease"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// startLeaseHolder returns a voter of 7 in a run of misses. grantorCount of the others grant leases, and
// have a proposal that adds "new/file". The rest answer as the first release does.
func startLeaseHolder(t *testing.T, grantorCount int) server {
	mesh, sevenVoters := newMesh(t), membershiptest.New(7, 7)
	source, local := ledgertest.Open(t, sevenVoters), ledgertest.Open(t, sevenVoters)
	source.Followers = append(source.Followers, local.Ledger)
	source.Publish(map[string][]byte{"known": {1}})
	source.Followers = nil
	change := changesettest.Sign(sevenVoters, changesettest.Add("new/file", []byte{2}))
	if _, err := source.BuildProposal([]changeset.Change{change}, time.Now()); err != nil {
		t.Fatal(err)
	}
	for operator := 1; operator < 7; operator++ {
		close(joinServer(t, mesh, operator, source, func(_ context.Context, method string, response []byte) ([]byte, error) {
			if method == statusMethod && operator > grantorCount {
				return signing.Encode(status{Epoch: 1, IsReady: true}), nil
			}
			return response, nil
		}).ready)
	}
	s := joinServer(t, mesh, 0, local, nil).startWithoutInitialPoll(t)
	s.leases.lastMissAt.Store(new(time.Now().Add(testTimeout)))
	return s
}

func TestLeaseCoversOnlyKeysThatNoProposalChanges(t *testing.T) {
	t.Parallel()
	s := startLeaseHolder(t, 6)
	for path, expected := range map[string]bool{"absent": true, "new/other": true, "new/file": false, "new": false} {
		if actual := s.IsUnchangedSince(t.Context(), lease.ComputePathKey(path), 1); actual != expected {
			t.Errorf("IsUnchangedSince(%q) = %v, expected %v", path, actual, expected)
		}
	}
	if s.leases.current.Load().isValidAt(time.Now().Add(lease.MaxDuration)) {
		t.Error("the lease outlasts its grants")
	}
}

func TestLeaseNeedsAMemberOfEveryQuorum(t *testing.T) {
	t.Parallel()
	if startLeaseHolder(t, 1).IsUnchangedSince(t.Context(), lease.ComputePathKey("absent"), 1) {
		t.Error("grants of 2 of 7 voters made a lease, although the other 5 are a quorum")
	}
}
