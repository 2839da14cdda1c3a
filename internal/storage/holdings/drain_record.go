package holdings

import "github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"

// drainRecordName holds two bytes, each 0 or 1. The first is drainReceipts.isPending. The second, which may be
// absent, repeats the state file's drain flag, so that the loss of one file cancels no drain.
const drainRecordName = "drain.state"

// saveDrainRecord makes the record current and durable. The caller holds d.drainMutex, or is [New].
func (d *drainer) saveDrainRecord() error {
	data := make([]byte, 2)
	d.inventory.update(func(*claims) {
		if d.drainReceipts.isPending {
			data[0] = 1
		}
		if d.stateFile.isDraining {
			data[1] = 1
		}
	})
	return d.store.SaveRecord(drainRecordName, data)
}

// loadDrainRecord takes a drain without an intact record for one that was reported as safe. If hasState,
// the state file's drain flag prevails.
func (d *drainer) loadDrainRecord(hasState bool) error {
	data, err := d.store.LoadRecord(drainRecordName)
	if err != nil && !objectstore.IsLost(err) {
		return err
	}
	d.drainReceipts.isPending = len(data) > 0 && data[0] == 1
	isDraining := len(data) > 1 && data[1] == 1
	if !hasState {
		d.stateFile.isDraining = isDraining
	} else if isDraining != d.stateFile.isDraining {
		d.logFailure("save drain state", d.saveDrainRecord())
	}
	return nil
}
