// Package pagefile keeps manifest pages between runs, so that a repeated listing downloads only the subtrees that have changed.
//
// Invariant: a page is returned only if it has the requested hash. A missing, damaged or full file only causes misses.
package pagefile

import (
	"encoding/binary"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// A record is a page's hash, its length in 4 bytes, an epoch in 8, and the page.
	hashSize   = len(signing.Hash{})
	headerSize = hashSize + 4 + 8
	// maxFileBytes hold the listing of about 4 million files. A full file is emptied when it is opened.
	maxFileBytes = 512 << 20
	// The least recently used files of a directory are removed beyond these limits.
	maxDirectoryBytes = 1 << 30
	maxFileCount      = 256
)

type location struct {
	offset int64
	length uint32
}

// File is a log of pages. Several processes may append to it. It is safe for concurrent use. A nil *File stores nothing.
type File struct {
	file *os.File
	// Epoch is the newest one that an earlier run knew when it added a page, or 0.
	Epoch uint64

	mutex     sync.Mutex
	locations map[signing.Hash]location
	size      int64
}

// Open returns the file for key in directory, which has only such files. It returns nil if that is not writable.
func Open(directory string, key signing.Hash) *File {
	path := filepath.Join(directory, key.String())
	if os.MkdirAll(directory, 0o700) != nil {
		return nil
	}
	now := time.Now()
	if os.Chtimes(path, now, now) != nil {
		removeOldFiles(directory)
	}
	for range 2 {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			break
		}
		opened := &File{file: file, locations: map[signing.Hash]location{}}
		if opened.readIndex() {
			return opened
		}
		opened.Close()
		_ = os.Remove(path) // Other processes keep their descriptors.
	}
	return nil
}

func removeOldFiles(directory string) {
	entries, _ := os.ReadDir(directory) // What cannot be listed is not removed.
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && len(entry.Name()) == 2*hashSize {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	var byteCount int64
	for index, info := range files {
		if byteCount += info.Size(); byteCount > maxDirectoryBytes || index+1 >= maxFileCount {
			_ = os.Remove(filepath.Join(directory, info.Name())) // Another process may have done so.
		}
	}
}

// readIndex reports whether the file ends with a whole record, and has room for more.
func (f *File) readIndex() bool {
	info, err := f.file.Stat()
	if err != nil || info.Size() >= maxFileBytes {
		return false
	}
	for f.size < info.Size() {
		var header [headerSize]byte
		_, err := f.file.ReadAt(header[:], f.size)
		page := location{f.size + int64(headerSize), binary.LittleEndian.Uint32(header[hashSize:])}
		if err != nil || page.length == 0 || page.length > manifest.MaxPageBytes {
			return false
		}
		f.locations[signing.Hash(header[:])], f.size = page, page.offset+int64(page.length)
		f.Epoch = max(f.Epoch, binary.LittleEndian.Uint64(header[hashSize+4:]))
	}
	return f.size == info.Size()
}

// Get returns nil if the file lacks the page.
func (f *File) Get(hash signing.Hash) *manifest.Page {
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	found, isFound := f.locations[hash]
	f.mutex.Unlock()
	if !isFound {
		return nil
	}
	data := make([]byte, found.length)
	if _, err := f.file.ReadAt(data, found.offset); err == nil {
		if page, err := manifest.ParsePage(data); err == nil && page.Hash() == hash {
			return page
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	delete(f.locations, hash) // Add stores it again.
	return nil
}

// Add appends the pages that the file lacks. epoch is the newest one that the caller knows.
func (f *File) Add(pages manifest.PageSet, epoch uint64) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var record []byte
	for hash, page := range pages {
		if _, isFound := f.locations[hash]; isFound || f.size >= maxFileBytes {
			continue
		}
		length := uint32(len(page.Bytes()))
		record = binary.LittleEndian.AppendUint32(append(record[:0], hash[:]...), length)
		record = append(binary.LittleEndian.AppendUint64(record, epoch), page.Bytes()...)
		_, err := f.file.Write(record)
		if err == nil {
			f.size, err = f.file.Seek(0, io.SeekCurrent)
		}
		if err != nil {
			f.size = maxFileBytes
			return
		}
		f.locations[hash] = location{f.size - int64(length), length}
	}
}

// Close releases the file.
func (f *File) Close() {
	if f != nil {
		_ = f.file.Close() // A lost page is a miss.
	}
}
