package holdings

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
	if err := s.saveDrainRecord(); err != nil {
		s.withLock(func() { s.drainReceipts.isPending = true })
		return false, err
	}
	return true, nil
}
