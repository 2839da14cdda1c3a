package hashcache

import (
	"hash/maphash"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// maxWritebackDelay exceeds the time after which a system has written a dirty page, and protects it again.
const maxWritebackDelay = 10 * time.Minute

var (
	fingerprintSeed = maphash.MakeSeed()
	// isLocalByDevice maps a device number to its result of isLocalFileSystem.
	isLocalByDevice sync.Map
)

// Fingerprint digests the metadata that a write or a replacement changes. It is valid only in this process.
type Fingerprint struct {
	_      struct{} `cbor:",toarray"`
	Digest uint64
	// IsConclusive is set if every later write changes Digest. A write through a memory mapping changes no time if
	// its page is dirty, so no program may have the file open for writing or, where that is unknown, may have had so recently.
	IsConclusive bool
}

// ReadFingerprint returns the fingerprint of file, which is open for reading. It is zero if the metadata cannot be read.
func ReadFingerprint(file *os.File) Fingerprint {
	now := time.Now()
	current, err := readStamp(file)
	if err != nil {
		return Fingerprint{}
	}
	isLocal := isLocalDevice(current.device, file.Name())
	hasWriter := now.Sub(time.Unix(0, current.changedUnixNano)) < maxWritebackDelay
	if isLocal {
		if isOpen, err := isOpenForWriting(file); err == nil {
			hasWriter = isOpen
		}
	}
	return Fingerprint{Digest: maphash.Comparable(fingerprintSeed, current), IsConclusive: !hasWriter && current.isSettled(now, isLocal)}
}

// isLocalDevice calls isLocalFileSystem once for each device. path is a file on it.
func isLocalDevice(device uint64, path string) bool {
	isLocal, ok := isLocalByDevice.Load(device)
	if !ok {
		absolutePath, err := filepath.Abs(path)
		isLocal = err == nil && isLocalFileSystem(absolutePath)
		isLocalByDevice.Store(device, isLocal)
	}
	return isLocal.(bool)
}
