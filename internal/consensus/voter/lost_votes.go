package voter

import "github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"

// detectLostVotes compares the loaded voting state, the ledger and the anchor, before the ledger catches up.
func (s *Service) detectLostVotes(loaded epoch.State) {
	ledgerEpoch, anchorEpoch := s.config.Ledger.Current().Header.Epoch, s.config.RequiredEpoch
	s.mayHaveLostVotes = loaded.Epoch == 0 || loaded.Epoch > ledgerEpoch+1 || anchorEpoch == 0 || anchorEpoch > ledgerEpoch
	s.config.Ledger.SetUnknownVotes(s.mayHaveLostVotes)
}

// reportUnknownVotes keeps a voter that may have lost votes out of confirmations until Restart has finished.
// A quorum has then supplied each epoch that was certified with those votes, or its lock.
func (s *Service) reportUnknownVotes() {
	if phase := s.machine.Phase(); phase == epoch.PhaseNotVoting || phase == epoch.PhaseRestarting {
		s.config.Ledger.SetUnknownVotes(s.mayHaveLostVotes)
	} else if s.unsaved == nil {
		s.config.Ledger.SetUnknownVotes(false)
	}
}
