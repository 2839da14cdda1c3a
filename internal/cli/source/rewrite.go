package source

import (
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"sync"
	"time"
)

// maxTimeResolution exceeds the coarsest resolution of a file's times, which is 2 s on FAT.
const maxTimeResolution = 2100 * time.Millisecond

var digestSeed = maphash.MakeSeed()

// fileStamp is the metadata that a write or a replacement changes, and that programs cannot restore.
type fileStamp struct {
	identity       uint64
	changeUnixNano int64
}

// rewriteDetector compares a file with its first read. Only the bytes decide, since a new link or
// mode changes a stamp too, and some network file systems have no stable one.
type rewriteDetector struct {
	mutex  sync.Mutex
	digest uint64
	stamp  fileStamp
	// stampTime is when stamp was first read, or zero before the first check.
	stampTime time.Time
	// isSettled is set if any write after the last digest changes stamp.
	isSettled bool
}

// checkContents fails if the bytes of opened differ from those of the first call.
// inspect, if not nil, shares the read. The offset of opened does not change.
func (f File) checkContents(opened *os.File, inspect func(io.Reader) error) error {
	d := f.detector
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	stamp, stampErr := readStamp(opened)
	if stampErr == nil && stamp == d.stamp && d.isSettled && inspect == nil {
		return nil
	}
	digest, err := computeDigest(io.NewSectionReader(opened, 0, f.Size), inspect)
	if err != nil {
		return fmt.Errorf("read %q: %w", f.Name, err)
	}
	isFirst := d.stampTime.IsZero()
	if !isFirst && digest != d.digest {
		return fmt.Errorf("%q changed after it was listed: its bytes differ from those that were read before", f.Name)
	}
	if isFirst || stamp != d.stamp {
		d.digest, d.stamp, d.stampTime = digest, stamp, now
	}
	// stampTime covers a file server whose clock is ahead.
	d.isSettled = stampErr == nil && max(now.Sub(time.Unix(0, stamp.changeUnixNano)), now.Sub(d.stampTime)) > maxTimeResolution
	return nil
}

func computeDigest(contents io.Reader, inspect func(io.Reader) error) (uint64, error) {
	var hasher maphash.Hash
	hasher.SetSeed(digestSeed)
	contents = io.TeeReader(contents, &hasher)
	if inspect != nil {
		if err := inspect(contents); err != nil {
			return 0, err
		}
	}
	_, err := io.Copy(io.Discard, contents)
	return hasher.Sum64(), err
}
