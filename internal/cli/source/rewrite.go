package source

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxTimeResolution exceeds the coarsest resolution of a file's times, which is 2 s on FAT.
const maxTimeResolution = 2100 * time.Millisecond

var digestSeed, processStartTime = maphash.MakeSeed(), time.Now()

// fileStamp is the metadata that a write or a replacement changes, and that programs cannot restore.
type fileStamp struct {
	_              struct{} `cbor:",toarray"`
	Identity       uint64
	ChangeUnixNano int64
}

// readStamp is safe beside a Close of file, which ends a cancelled read.
func readStamp(file *os.File) (stamp fileStamp, stampErr error) {
	connection, err := file.SyscallConn()
	if err == nil {
		err = connection.Control(func(descriptor uintptr) { stamp, stampErr = readDescriptorStamp(descriptor) })
	}
	return stamp, cmp.Or(err, stampErr)
}

// rewriteDetector compares a file with its first read. Only the bytes decide, since a new link or
// mode changes a stamp too, and some network file systems have no stable one.
type rewriteDetector struct {
	_      struct{} `cbor:",toarray"`
	Digest uint64
	Stamp  fileStamp
	// StampTime is when Stamp was first read, since processStartTime.
	StampTime time.Duration
	// IsSettled is set if any write after the last digest changes Stamp.
	IsSettled bool
}

// checkContents hashes opened, the file called name, at the first call, and later fails if its bytes differ.
// inspect, if not nil, shares the read. The offset of opened does not change.
func (t *Tree) checkContents(name string, opened *os.File, inspect func(io.Reader) error) error {
	mutex := &t.readMutexes[maphash.String(digestSeed, name)%uint64(len(t.readMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	file, _, err := t.files.get(name)
	previous, now := file.Detector, time.Now()
	stamp, stampErr := readStamp(opened)
	if err != nil || (stampErr == nil && stamp == previous.Stamp && previous.IsSettled && inspect == nil) {
		return err
	}
	contents, isFirst := io.Reader(io.NewSectionReader(opened, 0, file.Size)), file.BLAKE3 == signing.Hash{}
	var describer *content.Describer
	if isFirst {
		describer = content.NewDescriber()
		contents = io.TeeReader(contents, describer)
	}
	digest, err := computeDigest(contents, inspect)
	switch {
	case err != nil:
		return fmt.Errorf("read %q: %w", name, err)
	case isFirst:
		object := describer.Sum()
		if object.Size != file.Size {
			return fmt.Errorf("%q changed after it was listed: it has size=%d", name, object.Size)
		}
		file.BLAKE3, file.SHA256 = object.ID, object.SHA256
	case digest != previous.Digest:
		return fmt.Errorf("%q changed after it was listed: its bytes differ from those that were read before", name)
	}
	detector := &file.Detector
	if isFirst || stamp != previous.Stamp {
		*detector = rewriteDetector{Digest: digest, Stamp: stamp, StampTime: now.Sub(processStartTime)}
	}
	// StampTime covers a file server whose clock is ahead.
	stampAge := max(now.Sub(time.Unix(0, stamp.ChangeUnixNano)), now.Sub(processStartTime)-detector.StampTime)
	if detector.IsSettled = stampErr == nil && stampAge > maxTimeResolution; *detector == previous && !isFirst {
		return nil
	}
	return t.files.set(name, file)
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
