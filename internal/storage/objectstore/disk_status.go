package objectstore

import (
	"cmp"
	"errors"
)

// DiskState says what a disk is used for.
type DiskState string

// The states of a disk.
const (
	DiskOnline DiskState = "online"
	// DiskReadOnly serves its files, and has failed a write.
	DiskReadOnly DiskState = "read-only"
	// DiskDraining serves its files while they move to other disks. DiskDrained has no intact object that they lack.
	DiskDraining DiskState = "draining"
	DiskDrained  DiskState = "drained"
	// DiskOffline is missing, has failed, or does not answer. Its files count as lost.
	DiskOffline DiskState = "offline"
)

// DiskStatus describes the data directory or a further disk.
type DiskStatus struct {
	Directory string    `json:"directory"`
	State     DiskState `json:"state"`
	// Error says why the disk is offline or read-only, or why its drain has stopped.
	Error          string `json:"error,omitempty"`
	UsedBytes      int64  `json:"used_bytes"`
	AvailableBytes int64  `json:"available_bytes"`
	// DamagedCount quarantined files stay on a drained disk.
	DamagedCount int64 `json:"damaged_count,omitempty"`
}

// List returns the data directory, and then each configured disk. It does no I/O.
func (set *DiskSet) List() []DiskStatus {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	statuses := []DiskStatus{set.home.describe()}
	for _, directory := range set.layout.Directories {
		if slot := set.slots[directory]; slot.disk != nil {
			statuses = append(statuses, slot.disk.describe())
		} else {
			statuses = append(statuses, DiskStatus{Directory: directory, State: DiskOffline, Error: cmp.Or(slot.err, errors.New("it has not been probed yet")).Error()})
		}
	}
	return statuses
}

func (d *disk) describe() DiskStatus {
	usage, _ := d.space.getUsage()
	status := DiskStatus{Directory: d.directory, State: DiskOnline, UsedBytes: usage.UsedBytes}
	if drain := d.drain.Load(); drain != nil {
		status.State = DiskDraining
		if pass := drain.lastPass.Load(); pass != nil && pass.err != nil {
			status.Error = pass.err.Error()
		} else if pass != nil {
			status.State, status.DamagedCount = DiskDrained, pass.damagedCount
		}
	} else if err := d.writeErr.Load(); err != nil {
		status.State, status.Error = DiskReadOnly, (*err).Error()
	} else {
		status.AvailableBytes = usage.AvailableBytes
	}
	return status
}
