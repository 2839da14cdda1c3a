package holdings

import (
	"context"
	"maps"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// lostPinSearchTimeout bounds the time for which one search for certificates delays deleteUncommittedPurges.
const lostPinSearchTimeout = 10 * time.Second

// isPinVoid is isReceiptVoid, but uses the header that pin may record to tell a lost history from a ledger that lags.
func (s *Service) isPinVoid(pin objectstore.PinEpochs, voidedEpoch uint64) bool {
	state := s.config.Ledger.Current()
	if pin.HeaderUnixMilli == 0 || pin.LastValidEpoch <= voidedEpoch {
		return s.isReceiptVoid(pin.LastValidEpoch, voidedEpoch)
	}
	if pin.UploadEpoch <= state.Header.Epoch {
		lostPins := s.lostPins.Load()
		return lostPins != nil && (*lostPins)[pin] && state.Members.HasFormat(2)
	}
	if state.Header.UnixMilli <= pin.HeaderUnixMilli {
		s.purgedRevision.Store(0) // The next pass decides again.
		return false
	}
	return s.isReceiptVoid(pin.LastValidEpoch, voidedEpoch)
}

// findLostPins sets lostPins. A pin whose certificate no peer supplies stays valid until the next call.
func (s *Service) findLostPins(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lostPinSearchTimeout)
	defer cancel()
	lostPins := s.store.ListPinHeaders()
	maps.DeleteFunc(lostPins, func(pin objectstore.PinEpochs, _ bool) bool {
		certified, err := s.config.FindCertificate(ctx, pin.UploadEpoch)
		return err != nil || certified.Header.UnixMilli == pin.HeaderUnixMilli
	})
	if previous := s.lostPins.Swap(&lostPins); len(lostPins) > 0 && (previous == nil || !maps.Equal(*previous, lostPins)) {
		s.purgedRevision.Store(0)
	}
}
