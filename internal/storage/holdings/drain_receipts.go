package holdings

// drainReceipts decides whether a draining server signs the receipts that saves lack. The mutex of the inventory guards it.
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
func (d *drainer) SetReceiptNeeded(isNeeded bool) {
	d.inventory.update(func(*claims) { d.drainReceipts.isNeeded = isNeeded })
}

// admitDuringDrain reports whether the draining server accepts an upload, and records that for [Service.FinishDrain].
func (d *drainer) admitDuringDrain() (isAdmitted bool) {
	d.inventory.update(func(*claims) {
		isAdmitted = d.drainReceipts.isPending && d.drainReceipts.isNeeded
		if isAdmitted {
			d.drainReceipts.admissionCount++
		}
	})
	return isAdmitted
}

// FinishDrain durably ends the effect of [Service.SetReceiptNeeded] for this drain. A status may be reported as safe only
// after it has returned true. It returns false if an upload was admitted since [Service.MeasureDrain] began to measure status.
func (d *drainer) FinishDrain(status DrainStatus) (isFinished bool, err error) {
	d.drainMutex.Lock()
	defer d.drainMutex.Unlock()
	var wasPending bool
	d.inventory.update(func(*claims) {
		wasPending, isFinished = d.drainReceipts.isPending, d.drainReceipts.admissionCount == status.admissionCount
		d.drainReceipts.isPending = wasPending && !isFinished
	})
	if !isFinished || !wasPending {
		return isFinished, nil
	}
	if err := d.saveDrainRecord(); err != nil {
		d.inventory.update(func(*claims) { d.drainReceipts.isPending = true })
		return false, err
	}
	return true, nil
}
