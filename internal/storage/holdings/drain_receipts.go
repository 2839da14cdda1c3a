package holdings

import (
	"bytes"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// drainRecordName holds one byte: 1 from the start of a drain until it is reported as safe, and otherwise 0.
// It is no part of the state file, which earlier releases refuse if it has an unknown field.
const drainRecordName = "drain.state"

// drainReceipts decides whether a draining server signs the receipts that saves lack. Service.mutex guards it.
type drainReceipts struct {
	// isPending means that the drain was never reported as safe.
	isPending bool
	// isNeeded is the argument of [Service.SetReceiptNeeded].
	isNeeded bool
	// admissionCount counts the checks that an upload passed for those two reasons.
	admissionCount uint64
}

// SetReceiptNeeded says whether the other servers cannot sign enough receipts for a save now.
// A draining server then accepts uploads, until [Service.FinishDrain].
func (s *Service) SetReceiptNeeded(isNeeded bool) {
	s.withLock(func() { s.drainReceipts.isNeeded = isNeeded })
}

// admitDuringDrain reports whether the draining server accepts an upload, and records that for [Service.FinishDrain].
func (s *Service) admitDuringDrain() (isAdmitted bool) {
	s.withLock(func() {
		isAdmitted = s.drainReceipts.isPending && s.drainReceipts.isNeeded
		if isAdmitted {
			s.drainReceipts.admissionCount++
		}
	})
	return isAdmitted
}

// FinishDrain durably ends the effect of [Service.SetReceiptNeeded] for this drain. A status may be reported as safe only
// after it has returned true. It returns false if an upload was admitted since [Service.MeasureDrain] began to measure status.
func (s *Service) FinishDrain(status DrainStatus) (isFinished bool, err error) {
	s.drainMutex.Lock()
	defer s.drainMutex.Unlock()
	var wasPending bool
	s.withLock(func() {
		wasPending, isFinished = s.drainReceipts.isPending, s.drainReceipts.admissionCount == status.admissionCount
		s.drainReceipts.isPending = wasPending && !isFinished
	})
	if !isFinished || !wasPending {
		return isFinished, nil
	}
	if err := s.store.SaveRecord(drainRecordName, []byte{0}); err != nil {
		s.withLock(func() { s.drainReceipts.isPending = true })
		return false, err
	}
	return true, nil
}

// markDrainPending records the start of a drain. The caller holds s.drainMutex.
func (s *Service) markDrainPending() error {
	s.withLock(func() { s.drainReceipts.isPending = true })
	return s.store.SaveRecord(drainRecordName, []byte{1})
}

// loadDrainRecord takes a drain without an intact record for one that was reported as safe.
func (s *Service) loadDrainRecord() error {
	data, err := s.store.LoadRecord(drainRecordName)
	if objectstore.IsLost(err) {
		return nil
	}
	s.drainReceipts.isPending = bytes.Equal(data, []byte{1})
	return err
}
