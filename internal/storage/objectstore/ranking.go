package objectstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"syscall"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ranking is an immutable order of the online disks.
type ranking struct {
	// online starts with the data directory.
	online []*disk
	// byPrefix is the order in which writes and lookups try the disks. Those that take no writes are last.
	byPrefix [PrefixCount][]*disk
}

// rankDisks uses rendezvous hashing, weighted by capacity. So all files of a shard are on one disk while that has space,
// and a disk that comes or goes changes the order of no other two.
func rankDisks(online []*disk) *ranking {
	result := &ranking{online: online}
	for prefix := range result.byPrefix {
		costs := make(map[*disk]float64, len(online))
		for _, d := range online {
			hash := signing.HashBytes("disk-rank/1", append([]byte(d.directory), byte(prefix)))
			_, capacityBytes := d.space.getUsage()
			costs[d] = math.Log(1<<32/(float64(binary.BigEndian.Uint32(hash[:]))+1)) / float64(max(1, capacityBytes))
			if !d.acceptsWrites() {
				costs[d] = math.Inf(1)
			}
		}
		result.byPrefix[prefix] = slices.SortedStableFunc(slices.Values(online), func(a, b *disk) int { return cmp.Compare(costs[a], costs[b]) })
	}
	return result
}

func (set *DiskSet) listOnline() []*disk { return set.ranking.Load().online }

func (set *DiskSet) rank(prefix byte) []*disk { return set.ranking.Load().byPrefix[prefix] }

// reserveOnFirst reserves the space of object on the first of candidates that takes it.
func reserveOnFirst(candidates []*disk, object content.Object) (*disk, error) {
	var firstErr error
	for _, d := range candidates {
		if !d.acceptsWrites() {
			continue
		}
		err := d.reserveObject(object)
		if err == nil {
			return d, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return nil, cmp.Or(firstErr, fmt.Errorf("%w: no disk takes writes", ErrFull))
}

// search returns the first disk on which access of one file of id succeeds. Otherwise it returns a disk that has failed
// to answer, or the data directory with [fs.ErrNotExist]. The files of an ended disk are absent.
func search[T any](set *DiskSet, kind string, id content.ID, access func(*disk, string) (T, error)) (_ *disk, zero T, _ error) {
	name := formatPath(kind, id)
	for {
		moveCount := set.moveCounts[id[0]].Load()
		failed, failure := set.home, error(syscall.ENOENT)
		for _, d := range set.rank(id[0]) {
			if d.lacksPrefix[id[0]].Load() {
				continue
			}
			if result, err := access(d, name); err == nil {
				return d, result, nil
			} else if !errors.Is(err, fs.ErrNotExist) && !d.hasEnded() {
				failed, failure = d, err
			}
		}
		if set.moveCounts[id[0]].Load() == moveCount { // Otherwise the file may have moved to a disk that was tried before.
			return failed, zero, failure
		}
	}
}

// visitOnline joins the errors of visit, except those of disks that have ended.
func (set *DiskSet) visitOnline(visit func(*disk) error) (joined error) {
	for _, d := range set.listOnline() {
		if err := visit(d); err != nil && !d.hasEnded() {
			joined = errors.Join(joined, err)
		}
	}
	return joined
}

// listIDs returns the IDs of one kind of file on all disks, in ascending order.
func (set *DiskSet) listIDs(kind string, prefix byte) (ids []content.ID, err error) {
	for isComplete := false; !isComplete; {
		moveCount := set.moveCounts[prefix].Load()
		err = set.visitOnline(func(d *disk) error {
			listed, err := d.listIDs(kind, prefix)
			ids = append(ids, listed...)
			return err
		})
		isComplete = len(set.listOnline()) == 1 || set.moveCounts[prefix].Load() == moveCount
	}
	return attestation.SortIDs(ids), err
}
