package holdings

import "github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"

// drainRecordName holds two bytes, each 0 or 1. The first is drainReceipts.isPending. The second, which may be
// absent, repeats the state file's drain flag, so that the loss of one file cancels no drain.
const drainRecordName = "drain.state"

// saveDrainRecord makes the record current and durable. The caller holds s.drainMutex, or is [New].
func (s *Service) saveDrainRecord() error {
	data := make([]byte, 2)
	s.withLock(func() {
		if s.drainReceipts.isPending {
			data[0] = 1
		}
		if s.isDraining {
			data[1] = 1
		}
	})
	return s.store.SaveRecord(drainRecordName, data)
}

// loadDrainRecord takes a drain without an intact record for one that was reported as safe. If hasState,
// the state file's drain flag prevails.
func (s *Service) loadDrainRecord(hasState bool) error {
	data, err := s.store.LoadRecord(drainRecordName)
	if err != nil && !objectstore.IsLost(err) {
		return err
	}
	s.drainReceipts.isPending = len(data) > 0 && data[0] == 1
	isDraining := len(data) > 1 && data[1] == 1
	if !hasState {
		s.isDraining = isDraining
	} else if isDraining != s.isDraining {
		s.logFailure("save drain state", s.saveDrainRecord())
	}
	return nil
}
