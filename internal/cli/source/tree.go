// Package source lists and scans the files that a publisher saves: a file, a directory tree, the
// files of a sha256sum list, a BagIt bag, the objects of an S3 prefix, or those of a list of URLs.
//
// Invariant: no function reads outside the directory that it is given, whatever the lists,
// manifests or symbolic links inside it say.
package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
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
	// BLAKE3 and SHA256 are zero until [Tree.Scan].
	BLAKE3, SHA256 signing.Hash
	// PrivateKeys are PEM blocks.
	PrivateKeys [][]byte
	KeyCoverage KeyCoverage
	// Checksums are those that a checksum list or a bag's manifests state.
	Checksums []checksum
	// Fingerprint is that from before the last read.
	Fingerprint hashcache.Fingerprint
	// Import is nil for a local file.
	Import *importState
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
	// VersionControl names the version-control data that was left out, and isVersionControl has the same names.
	VersionControl   []string
	isVersionControl map[string]bool
	// omitsUnlisted is set if the tree has only the files that a checksum list names.
	omitsUnlisted bool
	// root is nil for an import.
	root    *os.Root
	files   spool[File]
	names   nameIndex
	options Options
	origin  origin
	// hasKeys is set once a file has PrivateKeys, and hasUnsearched once one has incomplete KeyCoverage.
	hasKeys, hasUnsearched atomic.Bool
}

// origin reads the files of a [Tree]. It is safe for concurrent use.
type origin interface {
	// getConcurrency returns the number of files to read at once.
	getConcurrency() int
	scanFile(ctx context.Context, file *File) error
	openFile(ctx context.Context, file File) (io.ReadCloser, error)
	checkUnchanged(ctx context.Context) error
	close() error
}

// ListFiles yields the files in byte order of their names. An error is last.
func (t *Tree) ListFiles() iter.Seq2[File, error] { return t.files.listValues() }

// OpenUnchanged opens file, a result of [Tree.ListFiles] after [Tree.Scan]. It fails if the file is known to have changed.
func (t *Tree) OpenUnchanged(ctx context.Context, file File) (io.ReadCloser, error) {
	return t.origin.openFile(ctx, file)
}

// CheckUnchanged fails if a file has changed since [Tree.Scan]. It reads only those whose metadata cannot prove that.
func (t *Tree) CheckUnchanged(ctx context.Context) error { return t.origin.checkUnchanged(ctx) }

// HasOmittedFile reports whether the directory may have a file called name that was left out,
// because no checksum list names it or because it is version-control data. name must not be one of the files.
func (t *Tree) HasOmittedFile(name string) bool {
	isOmitted := t.omitsUnlisted
	for ancestor := name; !isOmitted && ancestor != "." && ancestor != "/"; ancestor = path.Dir(ancestor) {
		isOmitted = t.isVersionControl[ancestor]
	}
	if !isOmitted {
		return false
	}
	if t.root == nil {
		return true
	}
	info, err := t.statFile(name)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
	}
	return !info.IsDir()
}

// Close releases the directory, and deletes the temporary files.
func (t *Tree) Close() error {
	return errors.Join(t.origin.close(), t.files.close(), t.names.names.close())
}

// Options configures a [Tree]. The zero value is usable.
type Options struct {
	// Filter and SkipSpecial have no effect on a bag or a checksum list.
	Filter      Filter
	SkipSpecial bool
	// CacheDirectory has the hash cache, unless it is "". Rehashes reads every file all the same.
	CacheDirectory string
	Rehashes       bool
	// TemporaryBytes bounds the downloads that an import stores in TMPDIR.
	TemporaryBytes int64
	// IsAnonymous signs no request to a bucket.
	IsAnonymous bool
	// AllowsTypeMismatch imports HTML, JSON, XML or a compressed response under a name that states another type.
	AllowsTypeMismatch bool
	// OnScanned, if not nil, is called concurrently with the progress of [Tree.Scan].
	OnScanned func(fileCount, byteCount int64)
}

func (o Options) reportScanned(fileCount, byteCount int64) {
	if o.OnScanned != nil {
		o.OnScanned(fileCount, byteCount)
	}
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
		return openTree(path, options, hashcache.Open, func(tree *Tree) error { return tree.walk(options) })
	}
	return openTree(filepath.Dir(path), options, hashcache.OpenForOneFile, func(tree *Tree) error {
		tree.IsSingleFile = true
		return tree.addFile(filepath.Base(path))
	})
}

func openTree(directory string, options Options, openCache func(cacheDirectory, treePath string) *hashcache.Cache, populate func(*Tree) error) (*Tree, error) {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, err
	}
	tree := &Tree{root: root, names: nameIndex{root: root.FS()}, options: options}
	tree.origin = localOrigin{tree: tree, cache: openCache(options.CacheDirectory, directory)}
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
