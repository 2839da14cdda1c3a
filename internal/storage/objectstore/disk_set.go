package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

const (
	// MaxDiskCount bounds the further disks. With more, many would get no prefix.
	MaxDiskCount = 128
	// probesPerTimeout sets the interval of the probes: one second for a timeout of 30 s.
	probesPerTimeout = 30
	// A disk that fails repeatedly stays offline for longer each time, up to maxOutageFactor timeouts.
	maxOutageFactor = 20
)

// DiskLayout names directories by absolute, clean paths.
type DiskLayout struct {
	// Directories are the further disks. Draining are those among them, and perhaps the data directory, that are to be emptied.
	Directories, Draining []string
}

// DiskOptions configures the further disks. The zero value has none.
type DiskOptions struct {
	Layout DiskLayout
	Marker backend.Marker
	// Timeout is the duration of one operation after which a disk counts as failed. 0 is 30 s.
	Timeout time.Duration
	// Logger may be nil.
	Logger *slog.Logger
}

// DiskSet attaches the configured disks, detaches each one that fails, and attaches it again when it returns.
type DiskSet struct {
	home       *disk
	fileSystem backend.FileSystem
	options    DiskOptions
	ranking    atomic.Pointer[ranking]
	// moveCounts advances, by prefix, after a copy has appeared and before another is deleted.
	moveCounts [PrefixCount]atomic.Uint64
	// outageCount counts the detached disks that had files.
	outageCount atomic.Uint64
	changed     chan struct{}

	// mutex guards the fields below and those of each slot. It is never held during I/O.
	mutex  sync.Mutex
	layout DiskLayout
	slots  map[string]*diskSlot
	// changedPrefixes is the next result of TakeChangedPrefixes.
	changedPrefixes [PrefixCount]bool
}

// diskSlot is one configured directory.
type diskSlot struct {
	// disk is nil while the directory is offline, for the reason in err.
	disk *disk
	err  error
	// backend is that of the last attempt to attach it. Only the running probe sets it.
	backend     *backend.Removable
	isProbing   bool
	outageCount int
	nextProbeAt time.Time
}

func newDiskSet(home *disk, fileSystem backend.FileSystem, options DiskOptions) *DiskSet {
	options.Timeout, options.Logger = cmp.Or(options.Timeout, 30*time.Second), cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	set := &DiskSet{home: home, fileSystem: fileSystem, options: options, changed: make(chan struct{}, 1), slots: map[string]*diskSlot{}}
	set.SetLayout(options.Layout)
	return set
}

// Prepare makes directory a disk of this server, which keeps any objects in it. isForced takes it from another server.
func (set *DiskSet) Prepare(directory string, isForced bool) error {
	removable := backend.NewRemovable(set.fileSystem, directory, set.options.Marker, set.options.Timeout)
	err := removable.Mark(func(name string) bool {
		return strings.HasPrefix(name, ".") || name == "lost+found" || name == temporaryName || slices.Contains(fileKinds, name)
	}, isForced)
	if err == nil {
		err = set.probeExclusively(directory, removable)
	}
	if err == nil {
		err = removable.ProbeWrites(listObjectDirectories())
	}
	if err != nil {
		return fmt.Errorf("prepare disk %s: %w", directory, err)
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if slot := set.slots[directory]; slot != nil { // It replaces a failed disk.
		slot.outageCount, slot.nextProbeAt = 0, time.Time{}
	}
	return nil
}

// SetLayout detaches the disks that layout lacks, and starts and ends drains. [DiskSet.Run] attaches the new ones. It does no I/O.
func (set *DiskSet) SetLayout(layout DiskLayout) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.layout = layout
	for directory, slot := range set.slots {
		if !slices.Contains(layout.Directories, directory) {
			set.detachLocked(slot, errors.New("it was removed from the configuration"))
			delete(set.slots, directory)
		}
	}
	for _, directory := range layout.Directories {
		set.slots[directory] = cmp.Or(set.slots[directory], &diskSlot{})
	}
	set.publishLocked()
}

// restartDrains withdraws the result of each drain, after a draining disk has gained an intact copy or another has lost one.
func (set *DiskSet) restartDrains() {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if len(set.layout.Draining) > 0 {
		set.publishLocked()
	}
}

// publishLocked ranks the attached disks, and signals a change.
func (set *DiskSet) publishLocked() {
	online := []*disk{set.home}
	for _, directory := range set.layout.Directories {
		if d := set.slots[directory].disk; d != nil {
			online = append(online, d)
		}
	}
	for _, d := range online {
		if slices.Contains(set.layout.Draining, d.directory) {
			d.drain.CompareAndSwap(nil, &drainProgress{})
		} else {
			d.drain.Store(nil)
		}
	}
	set.ranking.Store(rankDisks(online))
	wakeup.Signal(set.changed)
}

func (set *DiskSet) detachLocked(slot *diskSlot, cause error) {
	if d := slot.disk; d != nil {
		d.removable.End(cause)
		if set.markChangedLocked(d) {
			set.outageCount.Add(1)
		}
		go d.openFiles.removeAll()
	}
	slot.nextProbeAt = time.Now().Add(backoff.ComputeDelay(set.options.Timeout/probesPerTimeout, maxOutageFactor*set.options.Timeout, slot.outageCount))
	slot.disk, slot.err, slot.outageCount = nil, cause, slot.outageCount+1
}

// markChangedLocked marks the prefixes that d may have, or all if it is nil.
func (set *DiskSet) markChangedLocked(d *disk) (hasFiles bool) {
	for prefix := range set.changedPrefixes {
		if d == nil || !d.lacksPrefix[prefix].Load() {
			set.changedPrefixes[prefix], hasFiles = true, true
		}
	}
	return hasFiles
}

// Changed signals to one receiver that a disk was attached or detached, or that it starts or stops taking writes.
func (set *DiskSet) Changed() <-chan struct{} { return set.changed }

// TakeChangedPrefixes returns the prefixes whose files may have appeared or disappeared with a disk since the last call.
func (set *DiskSet) TakeChangedPrefixes() (prefixes [PrefixCount]bool) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	prefixes, set.changedPrefixes = set.changedPrefixes, prefixes
	return prefixes
}
