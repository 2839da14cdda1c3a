package voter

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// quorumProbeTimeoutCount is how long a voter has to answer checkRemainingQuorum, in round timeouts.
const quorumProbeTimeoutCount = 4

// checkRemainingQuorum returns an error if change ends a vote without lowering the quorum, and too few
// of the remaining voters answer. No later change could then be certified to undo it. The error is no
// rejection, since another server may reach those voters.
func (s *Service) checkRemainingQuorum(ctx context.Context, change changeset.Change) error {
	if change.Membership == nil {
		return nil
	}
	state := s.config.Ledger.Current()
	editor := membership.NewEditor(s.config.ArchiveID, state.Header.Epoch+1, state.Members)
	_ = editor.Preview(change.Membership.Change) // A change that no longer applies leaves the voters as they are.
	voters := editor.Result().VoterSet()
	if len(voters) >= len(state.Voters) || voters.QuorumSize() < state.Voters.QuorumSize() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorumProbeTimeoutCount*s.config.Policy.RoundTimeout)
	defer cancel()
	var (
		probes      sync.WaitGroup
		mutex       sync.Mutex
		answerCount int
		silentNames []string
	)
	for _, voter := range voters {
		probes.Go(func() {
			var err error
			if voter != s.key {
				_, err = s.config.Network.Call(ctx, voter, MethodProbe, nil)
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				silentNames = append(silentNames, state.Members.Operators[state.Members.FindServerOperator(voter)].Name)
			} else if answerCount++; answerCount == voters.QuorumSize() {
				cancel()
			}
		})
	}
	probes.Wait()
	if answerCount >= voters.QuorumSize() {
		return nil
	}
	slices.Sort(silentNames)
	return fmt.Errorf("the change would stop all saving: %d of the %d remaining voters answer, and %d are needed; first restore or remove the operators %q",
		answerCount, len(voters), voters.QuorumSize(), silentNames)
}
