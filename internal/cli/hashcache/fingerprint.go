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
	// traitsByDevice maps a device number to its deviceTraits.
	traitsByDevice sync.Map
)

// Fingerprint digests the metadata that a write or a replacement changes. It is valid only in this process.
type Fingerprint struct {
	_      struct{} `cbor:",toarray"`
	Digest uint64
	// IsStable is set if the times are old enough, and no program has the file open for writing or, where that is unknown, may have
	// had so recently. A write through a memory mapping changes no time if its page is dirty.
	IsStable bool
	// IsConclusive is set if every later write changes Digest: the file is stable, and not on a file system in memory.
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
	hasWriter := now.Sub(time.Unix(0, current.changedUnixNano)) < maxWritebackDelay
	if traits.isLocal {
		if isOpen, err := isOpenForWriting(file); err == nil {
			hasWriter = isOpen
		}
	}
	isStable := !hasWriter && current.isStable(now, traits.isLocal)
	return Fingerprint{Digest: maphash.Comparable(fingerprintSeed, current), IsStable: isStable, IsConclusive: isStable && !traits.isInMemory}
}

// deviceTraits describes a file system.
type deviceTraits struct {
	isLocal bool
	// isInMemory is set for one that never writes a page back, and so need not notice a write through any mapping.
	isInMemory bool
}

// findDeviceTraits examines each device once. path is a file on it.
func findDeviceTraits(device uint64, path string) deviceTraits {
	traits, ok := traitsByDevice.Load(device)
	if !ok {
		absolutePath, err := filepath.Abs(path)
		traits = deviceTraits{isLocal: err == nil && isLocalFileSystem(absolutePath), isInMemory: isMemoryFileSystem(path)}
		traitsByDevice.Store(device, traits)
	}
	return traits.(deviceTraits)
}
