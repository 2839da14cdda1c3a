package hashcache

import (
	"hash/maphash"
	"os"
	"time"
)

// maxWritebackDelay exceeds the time after which a system has written a dirty page, and protects it again.
const maxWritebackDelay = 10 * time.Minute

var fingerprintSeed = maphash.MakeSeed()

// Fingerprint digests the metadata that a write or a replacement changes. It is valid only in this process.
type Fingerprint struct {
	_      struct{} `cbor:",toarray"`
	Digest uint64
	// IsStable is set if the times are old enough, and no program has the file open for writing or, where that is unknown, may have
	// had so recently. A write through a memory mapping changes no time if its page is dirty.
	IsStable bool
	// IsConclusive is set if every later write changes Digest: the file is stable, and its file system is known to show changes.
	IsConclusive bool
}

// ReadFingerprint returns the fingerprint of file, which is open for reading. It is zero if the metadata cannot be read.
func ReadFingerprint(file *os.File) Fingerprint {
	now := time.Now()
	current, err := readStamp(file)
	if err != nil {
		return Fingerprint{}
	}
	traits := findDeviceTraits(current.device, file.Name())
	isStable := isFileStable(file, current, now, traits.isLocal)
	return Fingerprint{Digest: maphash.Comparable(fingerprintSeed, current), IsStable: isStable, IsConclusive: isStable && traits.provesContent(file.Name())}
}

// isFileStable computes [Fingerprint.IsStable] for file, which had the stamp current after now.
func isFileStable(file *os.File, current stamp, now time.Time, isLocal bool) bool {
	hasWriter := now.Sub(time.Unix(0, current.changedUnixNano)) < maxWritebackDelay
	if isLocal {
		if isOpen, err := isOpenForWriting(file); err == nil {
			hasWriter = isOpen
		}
	}
	return !hasWriter && current.isStable(now, isLocal)
}
