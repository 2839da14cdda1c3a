package publish

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"io"
	"iter"
	"path"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/upload"
)

// sourceSet is the validated files of one call.
type sourceSet struct {
	// files yields them in byte order of their paths, any number of times. The call stores their hashes in them.
	files     iter.Seq2[*model.SourceFile, error]
	fileCount int
	byteCount int64
	// first holds the first files, up to one more than a query can name.
	first []*model.SourceFile
	// pathDigest covers all paths, and is the same in every process.
	pathDigest []byte
}

// newSourceSet checks the paths against each other.
func newSourceSet(files iter.Seq2[*model.SourceFile, error]) (sourceSet, error) {
	set, previousPath := sourceSet{files: files}, ""
	var stack manifest.FileStack
	var digest uint64
	pathHash := sha256.New()
	for file, err := range files {
		if err != nil {
			return sourceSet{}, err
		}
		switch err := manifest.ValidatePath(file.Path); {
		case err != nil:
			return sourceSet{}, fmt.Errorf("%w: %w", model.ErrInvalidArgument, err)
		case file.Path == previousPath:
			return sourceSet{}, fmt.Errorf("%w: path %q is listed twice", model.ErrInvalidArgument, file.Path)
		case file.Path < previousPath:
			return sourceSet{}, fmt.Errorf("%w: path %q must precede %q", model.ErrInvalidArgument, file.Path, previousPath)
		}
		if fileAbove := stack.PushFile(file.Path); fileAbove != "" {
			return sourceSet{}, newKindConflictError(fileAbove)
		}
		if set.fileCount <= protocol.MaxQueryPathCount {
			set.first = append(set.first, file)
		}
		set.fileCount, set.byteCount, previousPath = set.fileCount+1, set.byteCount+file.Size, file.Path
		digest = extendDigest(digest, file)
		pathHash.Write([]byte(file.Path + "\x00"))
	}
	set.files, set.pathDigest = requireSameFiles(files, digest), pathHash.Sum(nil)
	return set, nil
}

var digestSeed = maphash.MakeSeed()

// extendDigest adds the path and the size of file to the digest of the files before it.
func extendDigest(digest uint64, file *model.SourceFile) uint64 {
	return maphash.Comparable(digestSeed, [3]uint64{digest, maphash.String(digestSeed, file.Path), uint64(file.Size)})
}

// requireSameFiles ends each iteration of files with an error unless it has expectedDigest. A plan would delete the files that one omits.
func requireSameFiles(files iter.Seq2[*model.SourceFile, error], expectedDigest uint64) iter.Seq2[*model.SourceFile, error] {
	return func(yield func(*model.SourceFile, error) bool) {
		var digest uint64
		for file, err := range files {
			if !yield(file, err) || err != nil {
				return
			}
			digest = extendDigest(digest, file)
		}
		if digest != expectedDigest {
			yield(nil, fmt.Errorf("%w: the iterator must yield the same paths and sizes each time", model.ErrInvalidArgument))
		}
	}
}

// sortSourceFiles returns copies of files in byte order of their paths.
func sortSourceFiles(files []model.SourceFile) iter.Seq2[*model.SourceFile, error] {
	sorted := slices.SortedFunc(slices.Values(files), func(left, right model.SourceFile) int { return strings.Compare(left.Path, right.Path) })
	return func(yield func(*model.SourceFile, error) bool) {
		for index := range sorted {
			if !yield(&sorted[index], nil) {
				return
			}
		}
	}
}

// listDirectories returns the distinct directories above paths, without the root.
func listDirectories(paths []string) (directories []string) {
	isListed := map[string]bool{}
	for _, filePath := range paths {
		for parent := path.Dir(filePath); parent != "." && !isListed[parent]; parent = path.Dir(parent) {
			isListed[parent], directories = true, append(directories, parent)
		}
	}
	return directories
}

func newKindConflictError(path string) error {
	return fmt.Errorf("%w: path %q would be both a file and a directory", model.ErrConflict, path)
}

// describeFiles hashes, in parallel, the files that have no hashes yet.
func describeFiles(ctx context.Context, files []*plannedFile) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, file := range files {
		if file.BLAKE3 == (identity.Hash{}) {
			group.Go(func() error { return file.describe(ctx) })
		}
	}
	return group.Wait()
}

// checkSourcesUnchanged hashes the sources of items again. No retry can upload one that has changed.
func checkSourcesUnchanged(ctx context.Context, items []upload.Item) error {
	files := make([]*plannedFile, len(items))
	for index, item := range items {
		files[index] = newPlannedFile(&model.SourceFile{Path: item.Name, Size: item.Object.Size, SHA256: item.Object.SHA256, Open: item.Open})
	}
	return describeFiles(ctx, files)
}

func (f *plannedFile) describe(ctx context.Context) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	reader, err := f.source.Open()
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	object, err := content.Describe(contextReader{ctx, reader})
	if err != nil {
		return fmt.Errorf("read the source of %q: %w", f.Path, err)
	}
	if object.Size != f.Size || (f.source.SHA256 != (identity.Hash{}) && object.SHA256 != f.source.SHA256) {
		return fmt.Errorf("the source of %q changed after it was listed: it now has size=%d and sha256=%s; if its times are unchanged, pass --rehash", f.Path, object.Size, object.SHA256)
	}
	f.BLAKE3, f.SHA256 = object.ID, object.SHA256
	f.source.BLAKE3, f.source.SHA256 = object.ID, object.SHA256
	return nil
}

// contextReader fails once ctx has ended, so that hashing a large file can be cancelled.
type contextReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer)
}
