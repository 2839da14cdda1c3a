package voter

import "github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"

// reportUnknownVotes keeps this voter out of confirmations until Restart has finished, since any start may follow
// a restore. A quorum has then supplied each epoch that was certified with its earlier votes, or that epoch's lock.
func (s *Service) reportUnknownVotes() {
	if phase := s.machine.Phase(); phase == epoch.PhaseNotVoting || phase == epoch.PhaseRestarting {
		s.config.Ledger.SetUnknownVotes(true)
	} else if s.unsaved == nil {
		s.config.Ledger.SetUnknownVotes(false)
	}
}
