// Package source lists the local files that a publisher saves: a file, a directory tree, the
// files of a sha256sum list, or a BagIt bag.
//
// Invariant: no function reads outside the directory that it is given, whatever the lists,
// manifests or symbolic links inside it say.
package source

import (
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrInvalid is wrapped by the error for a source whose contents contradict its own checksums or structure.
var ErrInvalid = errors.New("invalid source")

// File is one regular file of a [Tree].
type File struct {
	_ struct{} `cbor:",toarray"`
	// Name is the slash-separated path inside the tree.
	Name string
	Size int64
	// ModifiedUnix and ModifiedNanoseconds are the parts of the modification time.
	ModifiedUnix, ModifiedNanoseconds int64
	// BLAKE3 and SHA256 are those of the first read of the file, and zero before it.
	BLAKE3, SHA256 signing.Hash
	// Checksums are those that a checksum list or a bag's manifests state.
	Checksums []checksum
	Detector  rewriteDetector
}

// GetModifiedTime returns the time at which the file was last modified when it was listed.
func (f File) GetModifiedTime() time.Time { return time.Unix(f.ModifiedUnix, f.ModifiedNanoseconds) }

// Tree is an open directory and the files to publish from it. Its memory does not grow with their number.
type Tree struct {
	// FileCount and ByteCount total the files.
	FileCount, ByteCount int64
	// IsSingleFile is set when the source was a file, not a directory.
	IsSingleFile bool
	// Skipped names the incomplete downloads, and the symbolic links and special files that were left out on request.
	Skipped []string
	// VersionControl names the version-control data that was left out.
	VersionControl []string
	// omitsUnlisted is set if the tree has only the files that a checksum list names.
	omitsUnlisted bool
	root          *os.Root
	files         spool[File]
	names         nameIndex
	// readMutexes serialize the checks of one file. The hash of its name selects one.
	readMutexes [256]sync.Mutex
}

// ListFiles yields the files in byte order of their names. An error is last.
func (t *Tree) ListFiles() iter.Seq2[File, error] { return t.files.listValues() }

// Open opens the file with the given Name.
func (t *Tree) Open(name string) (*os.File, error) { return t.root.Open(filepath.FromSlash(name)) }

// OpenUnchanged opens file, a result of [Tree.ListFiles]. It fails if its size or its modification time differs
// from the listed one, or its bytes from those that were first read.
func (t *Tree) OpenUnchanged(file File) (*os.File, error) {
	opened, err := t.Open(file.Name)
	if err != nil {
		return nil, err
	}
	info, err := opened.Stat()
	if err == nil && (info.Size() != file.Size || !info.ModTime().Equal(file.GetModifiedTime())) {
		err = fmt.Errorf("%q changed after it was listed: it has size=%d and modifiedTime=%s", file.Name, info.Size(), info.ModTime().Format(time.RFC3339Nano))
	}
	if err == nil {
		err = t.checkContents(file.Name, opened, nil)
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

// HasOmittedFile reports whether the directory may have a file called name that was left out,
// because no checksum list names it or because it is version-control data. name must not be one of the files.
func (t *Tree) HasOmittedFile(name string) bool {
	isUnder := func(omitted string) bool { return name == omitted || strings.HasPrefix(name, omitted+"/") }
	if !t.omitsUnlisted && !slices.ContainsFunc(t.VersionControl, isUnder) {
		return false
	}
	info, err := t.statFile(name)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
	}
	return !info.IsDir()
}

// Close releases the directory, and deletes the temporary files.
func (t *Tree) Close() error {
	return errors.Join(t.root.Close(), t.files.close(), t.names.names.close())
}

// Options configures [OpenPath]. The zero value is usable.
type Options struct {
	Filter      Filter
	SkipSpecial bool
}

// OpenPath lists a file or a directory tree. A relative symbolic link to a regular file or a
// directory inside the tree counts as a copy of it, unless the filter leaves that out.
// Any other link or special file is an error, unless options.SkipSpecial is set.
func OpenPath(path string, options Options) (*Tree, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if info.IsDir() {
		return openTree(path, func(tree *Tree) error { return tree.walk(options) })
	}
	return openTree(filepath.Dir(path), func(tree *Tree) error {
		tree.IsSingleFile = true
		return tree.addFile(filepath.Base(path))
	})
}

func openTree(directory string, populate func(*Tree) error) (*Tree, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	tree := &Tree{root: root, names: nameIndex{root: root.FS()}}
	if err := populate(tree); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", directory, err), tree.Close())
	}
	return tree, nil
}

func (t *Tree) addFile(name string) error {
	info, err := t.statFile(name)
	if err != nil {
		return err
	}
	return t.addRegularFile(name, info)
}

// statFile follows links.
func (t *Tree) statFile(name string) (fs.FileInfo, error) {
	info, err := t.root.Stat(filepath.FromSlash(name))
	if err != nil {
		return nil, fmt.Errorf("%q is not a regular file inside the source: %w", name, err)
	}
	return info, nil
}

func (t *Tree) addRegularFile(name string, info fs.FileInfo) error {
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%q is not a regular file or a link to one: mode=%s", name, info.Mode())
	}
	t.FileCount, t.ByteCount = t.FileCount+1, t.ByteCount+info.Size()
	return t.files.set(name, File{Name: name, Size: info.Size(), ModifiedUnix: info.ModTime().Unix(), ModifiedNanoseconds: int64(info.ModTime().Nanosecond())})
}
