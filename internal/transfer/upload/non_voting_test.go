package upload

import (
	"errors"
	"testing"
	"testing/synctest"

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
		synctest.Test(t, func(t *testing.T) {
			mesh := &fakeMesh{largeArchive: &small, behaviors: make([]behavior, 3)}
			mesh.newBatch(nil)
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
