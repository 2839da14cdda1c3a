package objectstore

import (
	"cmp"
	"errors"
	"slices"
)

// DiskState says what a disk is used for.
type DiskState string

// The states of a disk.
const (
	DiskOnline DiskState = "online"
	// DiskReadOnly serves its files, and has failed a write.
	DiskReadOnly DiskState = "read-only"
	// DiskDraining serves its files while they move to other disks. DiskDrained has no intact block that the online ones lack.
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
	// DamagedCount files of a drained disk were damaged, and have moved as they are.
	DamagedCount int64 `json:"damaged_count,omitempty"`
}

// List returns the data directory, and then each configured disk. It does no I/O.
func (set *DiskSet) List() []DiskStatus {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	ranked := set.ranking.Load()
	statuses := []DiskStatus{set.home.describe(ranked)}
	for _, directory := range set.layout.Directories {
		if slot := set.slots[directory]; slot.disk != nil {
			statuses = append(statuses, slot.disk.describe(ranked))
		} else {
			statuses = append(statuses, DiskStatus{Directory: directory, State: DiskOffline, Error: cmp.Or(slot.err, errors.New("it has not been probed yet")).Error()})
		}
	}
	return statuses
}

// CountOffline returns the number of configured disks whose files are unknown. It does no I/O.
func (set *DiskSet) CountOffline() (offlineCount int) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	for _, slot := range set.slots {
		if slot.disk == nil || slot.disk.hasEnded() {
			offlineCount++
		}
	}
	return offlineCount
}

func (d *disk) describe(ranked *ranking) DiskStatus {
	usage, _ := d.space.getUsage()
	status := DiskStatus{Directory: d.directory, State: DiskOnline, UsedBytes: usage.UsedBytes}
	if drain := d.drain.Load(); drain != nil {
		status.State = DiskDraining
		switch pass := drain.lastPass.Load(); {
		case pass == nil || pass.ranked != ranked || slices.ContainsFunc(ranked.online, (*disk).hasEnded):
		case pass.err != nil:
			status.Error = pass.err.Error()
		default:
			status.State, status.DamagedCount = DiskDrained, pass.damagedCount
		}
	} else if err := d.writeErr.Load(); err != nil {
		status.State, status.Error = DiskReadOnly, (*err).Error()
	} else {
		status.AvailableBytes = usage.AvailableBytes
	}
	return status
}
