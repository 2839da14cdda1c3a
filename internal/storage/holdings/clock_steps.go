package holdings

import (
	"errors"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	clockStepsRecordName = "clock.state"
	// minClockStep is the least difference from the pace of the epochs that counts as a step.
	minClockStep = time.Hour
	// maxClockStepCount bounds the record. Beyond it, the oldest step is added to the next.
	maxClockStepCount = 1024
	// maxComparedEpochCount is the number of recent headers that are compared one by one. Earlier ones count as one span.
	maxComparedEpochCount = 4096
	// clockSaveEpochCount keeps the epochs since the saved record among those.
	clockSaveEpochCount = 256
)

// clockStep is the time by which the headers up to Epoch have moved without the epochs of that time.
type clockStep struct {
	Epoch   uint64 `cbor:"1,keyasint"`
	Seconds int64  `cbor:"2,keyasint"`
}

// clockStepsRecord has the last header that was compared, and the steps before it, oldest first.
type clockStepsRecord struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// EpochCount omits the skipped epochs.
	EpochCount uint64      `cbor:"2,keyasint"`
	Unix       int64       `cbor:"3,keyasint"`
	Steps      []clockStep `cbor:"4,keyasint,omitempty"`
}

// clockSteps follows the header times of a sole voter, which has no second clock. A running voter certifies an epoch in each interval,
// so a longer pause is a step of its clock or an outage. Neither counts towards a retention period. It is safe for concurrent use.
type clockSteps struct {
	mutex      sync.Mutex
	record     clockStepsRecord
	savedEpoch uint64
}

// loadClockSteps starts from the ledger's header if the record is absent or damaged.
func (e *environment) loadClockSteps() {
	data, err := e.store.LoadRecord(clockStepsRecordName)
	if err == nil {
		e.clock.record, err = signing.Decode[clockStepsRecord](data)
	}
	if !errors.Is(err, objectstore.ErrNotFound) {
		e.logFailure("load the clock's steps", err)
	}
	e.clock.savedEpoch = e.clock.record.Epoch
	e.sumClockSteps(e.config.Ledger.Current(), 0)
}

// addHeader advances r to header, and reports whether that has a step. epochCount is the number of epochs before it.
func (r *clockStepsRecord) addHeader(header certificate.Header, epochCount uint64, interval time.Duration) (isStep bool) {
	idleTime, elapsed := time.Duration(epochCount-min(epochCount, r.EpochCount))*interval, header.Time().Sub(time.Unix(r.Unix, 0))
	if isStep = r.Epoch != 0 && (elapsed < -minClockStep || elapsed > 2*idleTime+minClockStep); isStep {
		r.Steps = append(r.Steps, clockStep{header.Epoch, int64((elapsed - min(max(elapsed, 0), idleTime)) / time.Second)})
	}
	if len(r.Steps) > maxClockStepCount {
		r.Steps[1].Seconds += r.Steps[0].Seconds
		r.Steps = r.Steps[1:]
	}
	r.Epoch, r.EpochCount, r.Unix = header.Epoch, epochCount, header.Time().Unix()
	return isStep
}

// sumClockSteps records the steps up to the header of state, and returns the sum of those after afterEpoch.
func (e *environment) sumClockSteps(state *ledger.State, afterEpoch uint64) (sum time.Duration) {
	e.clock.mutex.Lock()
	defer e.clock.mutex.Unlock()
	record, last, hasStep := &e.clock.record, state.Header.Epoch, false
	if len(state.Voters) > 1 {
		record.Epoch = 0 // A later sole voter starts from its first header.
	} else if last > record.Epoch {
		first := last
		if record.Epoch != 0 {
			first = max(record.Epoch+1, last-min(last%membership.EpochsPerGeneration, maxComparedEpochCount))
		}
		for epoch := first; epoch <= last; epoch++ {
			if stored, err := e.config.Ledger.Certificate(epoch); err == nil { // An import skips some.
				epochCount, _ := state.Members.BaseEpochs.CountEpochsBefore(epoch, last)
				hasStep = record.addHeader(stored.Header, epochCount, e.config.Policy.EpochInterval) || hasStep
			}
		}
		isDue := hasStep || last-e.clock.savedEpoch >= clockSaveEpochCount
		if isDue && !e.logFailure("save the clock's steps", e.store.SaveRecord(clockStepsRecordName, signing.Encode(*record))) {
			e.clock.savedEpoch = last
		}
	}
	for index := len(record.Steps) - 1; index >= 0 && record.Steps[index].Epoch > afterEpoch; index-- {
		sum += time.Duration(record.Steps[index].Seconds) * time.Second
	}
	return sum
}
