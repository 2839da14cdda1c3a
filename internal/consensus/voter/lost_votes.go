package voter

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
)

// unknownVotesMarkerName is an empty file beside the voting state. It exists while the votes are unknown,
// since catching up and saving a state remove every other sign of the loss.
const unknownVotesMarkerName = "unknown-votes"

// detectLostVotes compares the loaded voting state, the ledger and the anchor, before the ledger catches up.
func (s *Service) detectLostVotes(loaded epoch.State) {
	ledgerEpoch, anchorEpoch := s.config.Ledger.Current().Header.Epoch, s.config.RequiredEpoch
	_, err := s.config.FileSystem.Stat(s.store.getMarkerPath())
	s.hasMarker = !errors.Is(err, fs.ErrNotExist)
	s.mayHaveLostVotes = s.hasMarker || loaded.Epoch == 0 || loaded.Epoch > ledgerEpoch+1 || anchorEpoch == 0 || anchorEpoch > ledgerEpoch
	s.setUnknownVotes(s.mayHaveLostVotes)
}

// reportUnknownVotes keeps a voter that may have lost votes out of confirmations until Restart has finished.
// A quorum has then supplied each epoch that was certified with those votes, or its lock.
func (s *Service) reportUnknownVotes() {
	if phase := s.machine.Phase(); phase == epoch.PhaseNotVoting || phase == epoch.PhaseRestarting {
		s.setUnknownVotes(s.mayHaveLostVotes)
	} else if s.unsaved == nil {
		s.setUnknownVotes(false)
	}
}

// setUnknownVotes updates the ledger and the marker. A full disk must not stop reads, so after an error the next call tries again.
func (s *Service) setUnknownVotes(isUnknown bool) {
	s.config.Ledger.SetUnknownVotes(isUnknown)
	switch {
	case isUnknown == s.hasMarker:
	case isUnknown:
		s.hasMarker = s.store.createMarker() == nil
	default:
		// If a power loss undoes the removal, the next start only waits for a quorum again.
		err := s.config.FileSystem.Remove(s.store.getMarkerPath())
		s.hasMarker = err != nil && !errors.Is(err, fs.ErrNotExist)
	}
}

func (s *stateStore) getMarkerPath() string {
	return s.fileSystem.PathJoin(s.directory, unknownVotesMarkerName)
}

func (s *stateStore) createMarker() error {
	if err := s.createDirectory(); err != nil {
		return err
	}
	file, err := s.fileSystem.OpenReadWrite(s.getMarkerPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), s.syncNames())
}
