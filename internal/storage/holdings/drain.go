package holdings

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// drainer starts, measures and ends the drain of the server.
type drainer struct {
	*environment
	inventory *inventoryKeeper
	pins      pinKeeper
	stateFile *stateFile
	collector *collector

	// drainMutex serializes the start, the cancellation and the end of a drain.
	drainMutex    sync.Mutex
	drainReceipts drainReceipts
}

// IsDraining reports whether the server is handing its shards over.
func (d *drainer) IsDraining() (isDraining bool) {
	d.inventory.update(func(*claims) { isDraining = d.stateFile.isDraining })
	return isDraining
}

// SetDraining starts or cancels a drain, durably. A draining server refuses uploads and attests
// that it is draining, so that others repair its shards. It deletes nothing and keeps its claims,
// so cancelling costs nothing. After an error the setting is in effect but may not survive a restart.
func (d *drainer) SetDraining(isDraining bool) error {
	if members := d.config.Ledger.Current().Members; isDraining && !members.HasFormat(4) {
		return errors.New("a drain needs archive format 4, in which every holder attests its blocks and its budget; the admins must run `mirrormesh admin upgrade` first")
	}
	d.drainMutex.Lock()
	defer d.drainMutex.Unlock()
	d.inventory.update(func(c *claims) {
		if isDraining && !d.stateFile.isDraining {
			d.drainReceipts.isPending = true
		}
		d.stateFile.isDraining = isDraining
		c.markChanged()
	})
	d.inventory.announce()
	if err := errors.Join(d.saveDrainRecord(), d.stateFile.saveState()); err != nil {
		return fmt.Errorf("draining=%t is in effect, but may not survive a restart; make the disk writable and repeat the command: %w", isDraining, err)
	}
	return nil
}

// RefusesUploads reports whether the server is draining, and saves can do without it. After [Service.FinishDrain] only
// the membership decides that. Each save then has the receipt of another operator too, so none depends on this server alone.
func (d *drainer) RefusesUploads() bool {
	if !d.IsDraining() || d.admitDuringDrain() {
		return false
	}
	members := d.config.Ledger.Current().Members
	own := members.FindServerOperator(d.config.Server)
	var others []int
	for index := range members.Operators {
		if index != own && len(members.ActiveServers(index)) > 0 {
			others = append(others, index)
		}
	}
	return own < 0 || len(others) == 0 || len(members.ActiveServers(own)) != 1 || changeset.NewReceiptRule(d.config.Policy, members).Accepts(others)
}

// DrainStatus counts the objects that are stored here and that the archive needs, or may need.
type DrainStatus struct {
	IsDraining  bool  `json:"draining"`
	ObjectCount int64 `json:"object_count"`
	// NeededCount and NeededBytes total those that do not yet have enough other holders. The bytes omit those that the ledger lacks.
	NeededCount int64 `json:"needed_count"`
	NeededBytes int64 `json:"needed_bytes"`
	// Of those, UncertifiedCount belong to uploads that may still be certified on this server's receipt, and
	// RestorableCount are versions that a replacement at format 1 ended. Repair copies neither.
	UncertifiedCount int64 `json:"uncertified_count,omitempty"`
	RestorableCount  int64 `json:"restorable_count,omitempty"`
	// RetiredCount further objects are retired, and neither purged nor past their retention. No server may fetch them.
	RetiredCount int64 `json:"retired_count,omitempty"`
	// AwaitedServerCount verified servers have not attested since the drain began, so their copies do not count yet.
	AwaitedServerCount int `json:"awaited_server_count,omitempty"`
	// MissingVoterCount is the number of voters that a quorum would lack without this server. IsVoteRequired
	// means that it would lack some even with every other voter online.
	MissingVoterCount int  `json:"missing_voter_count,omitempty"`
	IsVoteRequired    bool `json:"vote_required,omitempty"`
	// LacksReceipts means that the other verified servers that are neither draining nor full cannot sign the receipts of a save.
	// IsReceiptRequired means that all other servers together cannot.
	LacksReceipts     bool `json:"lacks_receipts,omitempty"`
	IsReceiptRequired bool `json:"receipt_required,omitempty"`
	// IsCatchingUp means that nothing was counted, because the ledger may not know the stored objects yet.
	IsCatchingUp bool `json:"catching_up,omitempty"`
	// AbsentServerCount unverified servers keep their rank, so the drain may wait for their copies, for up to AbsenceSeconds more.
	AbsentServerCount int   `json:"absent_server_count,omitempty"`
	AbsenceSeconds    int64 `json:"absence_seconds,omitempty"`
	// CappedServerCount servers have a monthly budget below the bytes that they share with this one, so they count as no own copies.
	CappedServerCount int `json:"capped_server_count,omitempty"`
	// OfflineDiskCount configured disks may have the last copy of any object.
	OfflineDiskCount int `json:"offline_disk_count,omitempty"`
	// admissionCount is that of drainReceipts before the measurement.
	admissionCount uint64
}

// IsSafeToStop reports whether a drain has finished.
func (d DrainStatus) IsSafeToStop() bool {
	return d.IsDraining && !d.IsCatchingUp && d.NeededCount == 0 && d.MissingVoterCount == 0 && !d.LacksReceipts && d.OfflineDiskCount == 0
}

// MeasureDrain asks isHeldElsewhere about every live object that is stored here, claimed or not.
// That includes a quarantined one, which may have the last intact copy of some groups.
// It reads the directories, since the isOccupied flags are lost with the state file.
func (d *drainer) MeasureDrain(ctx context.Context, isHeldElsewhere func(id content.ID, addedEpoch uint64) bool) (DrainStatus, error) {
	state := d.config.Ledger.Current()
	status := DrainStatus{IsDraining: d.IsDraining()}
	d.inventory.update(func(*claims) { status.admissionCount = d.drainReceipts.admissionCount })
	uncertified, err := d.pins.findUncertified(state.Header.Epoch)
	hasDamagedPin := objectstore.IsLost(err) // It could name any own copy.
	if hasDamagedPin {
		err = nil
	}
	for prefix := 0; err == nil && prefix < objectstore.PrefixCount; prefix++ {
		stored, listErr := d.store.List(byte(prefix))
		quarantined, quarantineErr := d.store.ListQuarantined(byte(prefix))
		err = errors.Join(listErr, quarantineErr, ctx.Err())
		status.OfflineDiskCount = max(status.OfflineDiskCount, d.store.Disks.CountOffline())
		for _, id := range attestation.SortIDs(append(stored, quarantined...)) {
			if err == nil {
				err = d.measureDrainObject(&status, id, uncertified[id] || (hasDamagedPin && !d.store.IsAdopted(id)), isHeldElsewhere)
			}
		}
	}
	if err != nil {
		return DrainStatus{}, fmt.Errorf("measure drain: %w", err)
	}
	return status, nil
}

// measureDrainObject adds one stored object to status. isUncertified counts only for one that is not live.
func (d *drainer) measureDrainObject(status *DrainStatus, id content.ID, isUncertified bool, isHeldElsewhere func(content.ID, uint64) bool) error {
	record, isKnown, err := d.config.Ledger.LookupID(id)
	isRestorable := false
	if err == nil && isKnown && d.config.Ledger.Current().FindPurgeEpoch(record) == 0 {
		isRestorable, err = d.config.Ledger.IsRestorable(record)
	}
	switch {
	case err != nil:
		return err
	case isKnown && record.IsLive():
		if isHeldElsewhere(id, record.AddedEpoch) {
			status.ObjectCount++
			return nil
		}
	case isRestorable:
		status.RestorableCount++
	case isUncertified:
		status.UncertifiedCount++
	case isKnown:
		isExpired, err := d.collector.isPastRetention(record)
		if !isExpired {
			status.RetiredCount++
		}
		return err
	default:
		return nil
	}
	status.ObjectCount++
	status.NeededCount++
	status.NeededBytes += record.Object.Size
	return nil
}
