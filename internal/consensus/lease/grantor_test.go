package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// TestNoCommitContradictsAnUnexpiredGrant runs random grants, proposals, commits and restarts.
func TestNoCommitContradictsAnUnexpiredGrant(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Unix(0, 0)
	grantor, epoch := NewGrantor(now, time.Second), uint64(0)
	expiries := map[*Grant]time.Time{}
	var proposals []manifest.Entry
	checkedCount := 0
	for step := range 20_000 {
		now = now.Add(time.Duration(random.IntN(80)) * time.Millisecond)
		header := certificate.Header{Epoch: epoch + 1}
		switch choice := random.IntN(100); {
		case choice < 40:
			if grant := grantor.IssueGrant(now, epoch); grant != nil {
				expiries[grant] = now.Add(grant.Duration)
			}
		case choice < 50:
			proposals = append(proposals, manifest.Entry{Path: fmt.Sprintf("directory-%d/file", step)})
			grantor.RecordProposal(header, proposals[len(proposals)-1:])
		case choice < 53:
			grantor, proposals = NewGrantor(now, time.Second), nil
		case len(proposals) > 0 && grantor.ComputeCommitDelay(now) == 0:
			signed := proposals[random.IntN(len(proposals))]
			for grant, expiresAt := range expiries {
				if !now.Before(expiresAt) {
					delete(expiries, grant)
					continue
				}
				checkedCount++
				for _, path := range []string{signed.Path, signed.Path[:len(signed.Path)-len("/file")]} {
					if !slices.Contains(grant.ChangedKeys, ComputePathKey(path)) {
						t.Fatalf("step=%d signs path=%q, which an unexpired grant does not list", step, path)
					}
				}
			}
			grantor.RecordCommit(header, []manifest.Entry{signed})
			epoch, proposals = epoch+1, nil
		}
	}
	if checkedCount < 1000 {
		t.Errorf("checkedCount=%d, expected commits to proceed under at least 1,000 unexpired grants", checkedCount)
	}
}

func TestNoGrantCoversAnEpochThatItCannotList(t *testing.T) {
	bulk := make([]manifest.Entry, MaxKeyCount)
	for index := range bulk {
		bulk[index].Path = fmt.Sprintf("file-%d", index)
	}
	transition := certificate.Header{Epoch: 2}
	transition.NextVoterSetHash[0] = 1
	for header, entries := range map[certificate.Header][]manifest.Entry{{Epoch: 2}: bulk, transition: nil} {
		now := time.Now()
		grantor := NewGrantor(now, time.Second)
		if grant := grantor.IssueGrant(now, 0); grant != nil {
			t.Errorf("grant=%+v before the first commit of the process, expected none", grant)
		}
		grantor.RecordCommit(certificate.Header{Epoch: 1}, nil)
		if grant := grantor.IssueGrant(now, 5); grant != nil {
			t.Errorf("grant=%+v after an import of epoch 5, expected none", grant)
		}
		grantor.RecordProposal(header, entries)
		if grant := grantor.IssueGrant(now, 1); grant != nil || grantor.ComputeCommitDelay(now) != MaxDuration {
			t.Errorf("grant=%+v and delay=%v during the proposal, expected none and %v", grant, grantor.ComputeCommitDelay(now), MaxDuration)
		}
		grantor.RecordCommit(header, entries)
		if grant := grantor.IssueGrant(now, 2); grant == nil || grant.BaseEpoch != 2 {
			t.Errorf("grant=%+v after the commit, expected BaseEpoch=2", grant)
		}
	}
}
