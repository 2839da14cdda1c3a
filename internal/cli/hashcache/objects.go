package hashcache

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// Objects holds the entries of remote files, by their location, size and version. It is safe for concurrent use.
type Objects struct{ cache *Cache }

// OpenObjects returns the entries in cacheDirectory. It stores nothing if that is "" or is not writable.
func OpenObjects(cacheDirectory string) Objects {
	return Objects{OpenForOneFile(cacheDirectory, cacheDirectory)}
}

// Lookup returns the zero value for a miss.
func (o Objects) Lookup(location string, size int64, version string) (facts Facts) {
	if o.cache != nil && version != "" {
		facts, _ = o.cache.table.get(deriveObjectKey(location, size, version))
	}
	return facts
}

// Store does nothing if version is "".
func (o Objects) Store(location string, size int64, version string, facts Facts) {
	if o.cache != nil && version != "" {
		o.cache.table.put(deriveObjectKey(location, size, version), facts)
	}
}

// Close releases the cache.
func (o Objects) Close() { o.cache.Close() }

func deriveObjectKey(location string, size int64, version string) key {
	hash := sha256.Sum256([]byte(location))
	return key{inode: binary.LittleEndian.Uint64(hash[8:]), tag: binary.LittleEndian.Uint64(hash[:]) | 1, version: sha256.Sum256(fmt.Appendf(nil, "%q %d %q", location, size, version))}
}
