package source

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// keyScanVersion must rise whenever the search finds more keys, so that cached files are searched again.
const keyScanVersion = 2

// partialScanFlag is added to the cached version for [CoveragePartial].
const partialScanFlag = 0x80

// Scan gives each file its hashes, compares it with its checksums, and searches it for private keys, in one read.
// It skips a file that it has scanned before, or that is unchanged since the cache got its hashes.
// It returns each file's first private key and its Ed25519 keys, in the order of the files.
func (t *Tree) Scan(ctx context.Context) (keys []PrivateKey, _ error) {
	err := t.visitFiles(ctx, func(ctx context.Context, file File) error {
		if file.BLAKE3 != (signing.Hash{}) {
			return nil
		}
		if err := t.origin.scanFile(ctx, &file); err != nil {
			return err
		}
		if len(file.PrivateKeys) > 0 {
			t.hasKeys.Store(true)
		}
		if file.KeyCoverage != CoverageComplete {
			t.hasUnsearched.Store(true)
		}
		t.options.reportScanned(1, 0)
		return t.files.set(file.Name, file)
	})
	if err != nil || !t.hasKeys.Load() {
		return nil, err
	}
	for file, err := range t.ListFiles() {
		if err != nil {
			return nil, err
		}
		for _, block := range file.PrivateKeys {
			keys = append(keys, PrivateKey{Name: file.Name, PEM: block})
		}
	}
	return keys, nil
}

// visitFiles calls visit concurrently with each file, until one call fails.
func (t *Tree) visitFiles(ctx context.Context, visit func(context.Context, File) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	workerCount := t.origin.getConcurrency()
	files := make(chan File, workerCount)
	for range workerCount {
		group.Go(func() error {
			for file := range files {
				if err := context.Cause(groupContext); err != nil {
					return err
				}
				if err := visit(groupContext, file); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(files)
		for file, err := range t.ListFiles() {
			if err != nil {
				return err
			}
			select {
			case files <- file:
			case <-groupContext.Done():
				return context.Cause(groupContext)
			}
		}
		return nil
	})
	return group.Wait()
}

// isUsable reports whether a cache entry leaves nothing to read file for.
func isUsable(facts hashcache.Facts, file File, options Options) bool {
	isUnproven := func(expected checksum) bool {
		return expected.Algorithm != "sha256" || !bytes.Equal(expected.Digest, facts.SHA256[:])
	}
	return !options.Rehashes && facts.KeyScanVersion&^partialScanFlag == keyScanVersion && !slices.ContainsFunc(file.Checksums, isUnproven)
}

func useCached(file *File, facts hashcache.Facts, options Options) {
	file.BLAKE3, file.SHA256 = facts.BLAKE3, facts.SHA256
	if facts.KeyScanVersion&partialScanFlag != 0 {
		file.KeyCoverage = CoveragePartial
	}
	options.reportScanned(0, file.Size)
}

// scanContents reads file from contents, and fills in its hashes and keys. Only a zip, bzip2 or Zstandard
// file above blockBytes needs more than its first and last bytes from random.
func scanContents(ctx context.Context, file *File, contents io.Reader, random io.ReaderAt, options Options) (hashcache.Facts, error) {
	scanner := newKeyScanner(cancellableReader{ctx, random}, file.Size)
	consumers := []consumer{
		scanner.scanContents,
		func(contents io.Reader) error {
			file.BLAKE3, _ = content.BuildTree(discardedTree{}, contents, file.Size) // It fails only for too few bytes, which are counted below.
			return nil
		},
		func(contents io.Reader) (err error) {
			file.SHA256, err = computeSHA256(contents)
			return err
		},
	}
	digests := make([][]byte, len(file.Checksums))
	for index, expected := range file.Checksums {
		if expected.Algorithm != "sha256" {
			consumers = append(consumers, func(contents io.Reader) error {
				hasher := hashConstructors[expected.Algorithm]()
				_, err := io.Copy(hasher, contents)
				digests[index] = hasher.Sum(nil)
				return err
			})
		}
	}
	byteCount, err := consumeContents(ctx, reportingReader{io.LimitReader(contents, file.Size+1), options}, scanner, consumers)
	switch {
	case err != nil:
		return hashcache.Facts{}, cmp.Or(context.Cause(ctx), fmt.Errorf("read %q: %w", file.Name, err))
	case byteCount != file.Size:
		return hashcache.Facts{}, newChangedError(file.Name, "it no longer has size=%d", file.Size)
	}
	for index, expected := range file.Checksums {
		actual := digests[index]
		if actual == nil {
			actual = file.SHA256[:]
		}
		if !bytes.Equal(actual, expected.Digest) {
			return hashcache.Facts{}, fmt.Errorf("%w: %q has %s=%x, but %s lists %x", ErrInvalid, file.Name, expected.Algorithm, actual, expected.ListName, expected.Digest)
		}
	}
	facts := hashcache.Facts{BLAKE3: file.BLAKE3, SHA256: file.SHA256}
	switch file.PrivateKeys, file.KeyCoverage = scanner.blocks, scanner.coverage; {
	case len(file.PrivateKeys) > 0:
	case file.KeyCoverage == CoverageComplete:
		facts.KeyScanVersion = keyScanVersion
	case file.KeyCoverage == CoveragePartial:
		facts.KeyScanVersion = keyScanVersion | partialScanFlag
	}
	return facts, nil
}

// consumeContents runs the consumers of a large file in parallel, and those of a small one in turn, from memory.
func consumeContents(ctx context.Context, contents io.Reader, scanner *keyScanner, consumers []consumer) (byteCount int64, _ error) {
	if scanner.file.Size() >= blockBytes {
		return fanOut(ctx, contents, consumers)
	}
	block, _ := blockPool.Get().(*[blockBytes]byte)
	defer blockPool.Put(block)
	count, err := readBlock(contents, block)
	scanner.file = io.NewSectionReader(bytes.NewReader(block[:count]), 0, int64(count))
	for _, consume := range consumers {
		if err == nil {
			err = consume(bytes.NewReader(block[:count]))
		}
	}
	return int64(count), err
}

func computeSHA256(contents io.Reader) (digest signing.Hash, _ error) {
	hasher := sha256.New()
	_, err := io.Copy(hasher, contents)
	hasher.Sum(digest[:0])
	return digest, err
}

// discardedTree lets [content.BuildTree] compute only the ID.
type discardedTree struct{}

func (discardedTree) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }

// cancellableReader fails like a file once ctx has ended, which ends the search of a large archive.
type cancellableReader struct {
	ctx    context.Context
	source io.ReaderAt
}

func (r cancellableReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := context.Cause(r.ctx); err != nil {
		return 0, &fs.PathError{Op: "read", Err: err}
	}
	return r.source.ReadAt(buffer, offset)
}

// reportingReader passes the size of each read to [Options.OnScanned].
type reportingReader struct {
	source  io.Reader
	options Options
}

func (r reportingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	r.options.reportScanned(0, int64(count))
	return count, err
}

// checkHash takes the result of hashing file again.
func checkHash(file File, id content.ID, err error) error {
	if err != nil {
		return fmt.Errorf("read %q: %w", file.Name, err)
	}
	if id != file.BLAKE3 {
		return newChangedError(file.Name, "its bytes differ from those that were read before")
	}
	return nil
}

func newChangedError(name, format string, arguments ...any) error {
	return fmt.Errorf("%q changed after it was listed: %s", name, fmt.Sprintf(format, arguments...))
}
