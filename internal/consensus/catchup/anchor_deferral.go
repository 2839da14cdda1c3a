package catchup

// writeDeferral holds the arguments of [AnchorStore.DeferWrites].
type writeDeferral struct {
	epoch uint64
	cause error
}

// DeferWrites keeps each anchor before epoch in memory only, so that [AnchorStore.IsDeleted] can be
// asked again, also after a restart. cause is the error that it returned. Epoch 0 with a nil cause ends the deferral.
func (a *AnchorStore) DeferWrites(epoch uint64, cause error) {
	a.deferral.Store(&writeDeferral{epoch, cause})
}

// GetDeferralError returns the cause of [AnchorStore.DeferWrites] while that is in effect, and otherwise nil.
func (a *AnchorStore) GetDeferralError() error {
	if deferral := a.deferral.Load(); deferral != nil {
		return deferral.cause
	}
	return nil
}

// updateDeferral reports whether the write of an anchor with epoch is deferred, and otherwise ends the deferral.
func (a *AnchorStore) updateDeferral(epoch uint64) bool {
	if deferral := a.deferral.Load(); deferral != nil && epoch < deferral.epoch {
		return true
	}
	a.deferral.Store(nil)
	return false
}
