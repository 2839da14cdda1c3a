// Package hashcache remembers the hashes of local files under their path, size, times and inode, as git's index does.
//
// Invariant: an entry is proof only if every later write to its file changes that metadata. A missing, damaged or
// full cache only causes misses. See docs/design/local-copies.md.
package hashcache

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// tableName includes the version of the format.
const tableName = "file-hashes-1"

// Facts is what is known about the bytes of a file.
type Facts struct {
	BLAKE3 signing.Hash
	// SHA256 is zero unless it has been computed from the bytes.
	SHA256 signing.Hash
	// KeyScanVersion is the version of a search that has found no private key in the bytes, or 0.
	KeyScanVersion uint8
}

// Cache holds the entries of one tree. Names are slash-separated and relative to it. It is safe for concurrent use, also by
// several processes. A nil *Cache stores nothing.
type Cache struct {
	treePath string
	table    table
	getTime  func() time.Time
}

// Open returns the cache in cacheDirectory for the files under the existing directory treePath. It returns nil if cacheDirectory
// is "", is not writable, has another user's cache, or is inside the tree, which the cache must not change.
func Open(cacheDirectory, treePath string) *Cache { return open(cacheDirectory, treePath, false) }

// OpenForOneFile is [Open] for a caller that lists no directory, so that the cache may be inside treePath.
func OpenForOneFile(cacheDirectory, treePath string) *Cache {
	return open(cacheDirectory, treePath, true)
}

func open(cacheDirectory, treePath string, mayBeInside bool) *Cache {
	if cacheDirectory == "" || os.MkdirAll(cacheDirectory, 0o700) != nil {
		return nil
	}
	cacheDirectory, cacheErr := resolvePath(cacheDirectory)
	treePath, treeErr := resolvePath(treePath)
	relative, err := filepath.Rel(treePath, cacheDirectory)
	if isInside := err == nil && filepath.IsLocal(relative); errors.Join(cacheErr, treeErr) != nil || (isInside && !mayBeInside) {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(cacheDirectory, tableName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil
	}
	if info, err := file.Stat(); err != nil || !isOwnFile(info) {
		_ = file.Close() // Nothing was written.
		return nil
	}
	return &Cache{treePath: treePath, table: table{file: file, levelCount: maxLevelCount}, getTime: time.Now}
}

func resolvePath(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	if err == nil && !filepath.IsAbs(path) {
		var workingDirectory string
		if workingDirectory, err = os.Getwd(); err == nil { // It may contain a link, which a leading ".." must not remove.
			return filepath.EvalSymlinks(workingDirectory + string(filepath.Separator) + path)
		}
	}
	return path, err
}

// Close releases the cache. Each entry has been written when it was stored.
func (c *Cache) Close() {
	if c != nil {
		_ = c.table.file.Close() // A lost entry is a miss.
	}
}

// Lookup returns the facts of the regular file name, if it is unchanged since they were stored. info is its result of Stat.
// Unless the file system is known to show changes, it never reports isProven, and facts hold only if the bytes have their BLAKE3 hash.
func (c *Cache) Lookup(name string, info fs.FileInfo) (facts Facts, isProven bool) {
	if c == nil {
		return Facts{}, false
	}
	path := filepath.Join(c.treePath, name)
	current, ok := findStamp(path, info)
	if ok {
		facts, ok = c.table.get(deriveKey(path, current))
	}
	return facts, ok && findDeviceTraits(current.device, path).provesContent(path)
}

// Compute returns the result of read, which reads all of file, the open file name. It stores the result if the file is stable,
// as [Fingerprint] defines, and has not changed during the call. Otherwise it removes an entry that the read does not confirm.
func (c *Cache) Compute(name string, file *os.File, read func() (Facts, error)) (Facts, error) {
	if c == nil {
		return read()
	}
	startTime := c.getTime()
	before, err := readStamp(file)
	if err != nil {
		return read()
	}
	path := filepath.Join(c.treePath, name)
	isStable := isFileStable(file, before, startTime, findDeviceTraits(before.device, path).isLocal)
	facts, err := read()
	after, afterErr := readStamp(file)
	k := deriveKey(path, before)
	if errors.Join(err, afterErr) == nil && before == after && isStable {
		c.table.put(k, facts)
	} else if stored, isHit := c.table.get(k); isHit && !errors.Is(err, context.Canceled) && (err != nil || stored.BLAKE3 != facts.BLAKE3) {
		c.table.remove(k)
	}
	return facts, err
}

// RecordWritten stores the facts of a file that the caller has written, and then given the time modified and its name.
// file was opened before it had that name, since another process may have replaced it there.
func (c *Cache) RecordWritten(name string, file *os.File, modified time.Time, facts Facts) {
	if c == nil {
		return
	}
	if current, err := readStamp(file); err == nil && current.modifiedUnixNano == modified.UnixNano() && current.hasDistinctTimes() {
		c.table.put(deriveKey(filepath.Join(c.treePath, name), current), facts)
	}
}

// Forget removes the entry of name. Call it if the bytes contradict the entry, as after a write through a memory mapping.
func (c *Cache) Forget(name string, info fs.FileInfo) {
	if c == nil {
		return
	}
	path := filepath.Join(c.treePath, name)
	if current, ok := findStamp(path, info); ok {
		c.table.remove(deriveKey(path, current))
	}
}

// findStamp opens a file on a network file system, since only that revalidates the attributes that its client has cached.
func findStamp(path string, info fs.FileInfo) (stamp, bool) {
	if !info.Mode().IsRegular() {
		return stamp{}, false
	}
	if current, ok := convertInfo(info); ok && findDeviceTraits(current.device, path).isLocal {
		return current, true
	}
	file, err := os.Open(path)
	if err != nil {
		return stamp{}, false
	}
	defer func() { _ = file.Close() }() // It is read-only.
	current, err := readStamp(file)
	return current, err == nil && current.size == info.Size()
}

// deriveKey omits the device number, which changes with each mount of a network file system.
func deriveKey(path string, current stamp) key {
	data := append(make([]byte, 0, 512), path...)
	pathHash := sha256.Sum256(data)
	for _, field := range []uint64{findDeviceTraits(current.device, path).volumeID, current.inode, uint64(current.size), uint64(current.modifiedUnixNano), uint64(current.changedUnixNano)} {
		data = binary.LittleEndian.AppendUint64(data, field)
	}
	return key{inode: current.inode, tag: binary.LittleEndian.Uint64(pathHash[:]) | 1, version: sha256.Sum256(data)}
}
