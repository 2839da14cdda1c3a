package ledger

import (
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// checkTransitionsComplete checks that chain, which was verified from base, has each change of voters that members
// records. Signatures cannot show that: a chain verifies without a change of voters and its reversal. Before format 3
// only the appointments of current voters count, since an operator may have gained and lost its vote in one epoch.
func checkTransitionsComplete(chain certificate.Chain, base *State, members *membership.Membership) error {
	baseEpoch, changeCount := base.Header.Epoch, base.Members.VoterChangeCount
	isListed := make(map[uint64]bool, len(chain.Transitions))
	for _, transition := range chain.Transitions {
		epoch := transition.Certificate.Header.Epoch
		isListed[epoch] = true
		if epoch >= members.FirstCountedEpoch {
			changeCount++
		}
	}
	if changeCount < members.VoterChangeCount {
		return fmt.Errorf("the chain omits changes of voters: voterChangeCount=%d, expected %d", changeCount, members.VoterChangeCount)
	}
	for _, operator := range members.Operators {
		if operator.HasVoter() && operator.VoterEpoch > baseEpoch && !isListed[operator.VoterEpoch] {
			return fmt.Errorf("the chain omits epoch=%d, which appointed the voter of operator=%q", operator.VoterEpoch, operator.Name)
		}
	}
	return nil
}
