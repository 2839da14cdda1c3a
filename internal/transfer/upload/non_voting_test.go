package upload

import (
	"errors"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestUploadNeedsNoNonVotingOperator(t *testing.T) {
	const nonVoting = 2
	small := membershiptest.NewCustom(3, 3, membership.DefaultPolicy(), func(founding *membership.Founding) { founding.Operators[nonVoting].NonVoting = true })
	for _, test := range []struct {
		serverIndex          int
		behavior             behavior
		expectedReceiptCount int
	}{{nonVoting, honest, 3}, {nonVoting, readsSlowly, 3}, {nonVoting, offline, 2}, {nonVoting, paused, 2}, {0, offline, 0}} {
		testBothSizes(t, func(t *testing.T, size int) {
			mesh := &fakeMesh{largeArchive: &small, behaviors: make([]behavior, 3)}
			mesh.newBatch(make([]byte, size))
			for rank, serverIndex := range mesh.ranking {
				if int(serverIndex) == test.serverIndex {
					mesh.behaviors[rank] = test.behavior
				}
			}
			ranks, err := mesh.upload(t.Context(), mesh.data)
			if len(ranks) != test.expectedReceiptCount || errors.Is(err, ErrTooFewReceipts) != (test.expectedReceiptCount == 0) {
				t.Errorf("%+v: ranks=%v error=%v", test, ranks, err)
			}
		})
	}
}

func TestUploadToASoleVoterNeedsASecondCopy(t *testing.T) {
	small := membershiptest.NewCustom(3, 3, membership.DefaultPolicy(), func(founding *membership.Founding) {
		founding.Operators[1].NonVoting, founding.Operators[2].NonVoting = true, true
	})
	for onlineCount := 1; onlineCount <= 2; onlineCount++ {
		testBothSizes(t, func(t *testing.T, size int) {
			mesh := &fakeMesh{largeArchive: &small, behaviors: make([]behavior, 3)}
			mesh.newBatch(make([]byte, size))
			for rank, serverIndex := range mesh.ranking {
				if int(serverIndex) >= onlineCount {
					mesh.behaviors[rank] = offline
				}
			}
			ranks, err := mesh.upload(t.Context(), mesh.data)
			if isRefused := errors.Is(err, ErrTooFewReceipts) && strings.Contains(err.Error(), "has 1 of 2"); isRefused != (onlineCount == 1) || (!isRefused && len(ranks) != 2) {
				t.Errorf("onlineCount=%d: ranks=%v error=%v", onlineCount, ranks, err)
			}
		})
	}
}
