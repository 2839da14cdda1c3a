package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

const memtableBytes = 4 << 20

// pebbleLogger turns Pebble's fatal errors into a failure of the database.
type pebbleLogger struct {
	logger  *slog.Logger
	failure *failure
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	if l.failure.get() == nil {
		l.logger.Warn("ledger database", "error", fmt.Sprintf(format, arguments...))
	}
}

// Fatalf reports corruption: write errors never reach Pebble, so what remains is a broken invariant.
// Pebble continues after it, but [failStopFS] drops every later modification.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	_ = l.failure.set(fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...)))
}

// newPebbleOptions is sized for many servers on one machine. See journal/ledger-storage.md and journal/ledger-of-a-bulk-load.md.
func newPebbleOptions(fileSystem *failStopFS, cache *blockCache) *pebble.Options {
	options := &pebble.Options{
		FS:                    fileSystem,
		Logger:                pebbleLogger{fileSystem.logger, fileSystem.failure},
		FormatMajorVersion:    pebble.FormatValueSeparation,
		Cache:                 cache.Cache,
		MemTableSize:          memtableBytes,
		L0CompactionThreshold: 16, // It is reached with 8 overlapping files.
		L0StopWritesThreshold: 64,
		MaxManifestFileSize:   1 << 20,
		MaxOpenFiles:          descriptors.GetBudget().LedgerFileCount,
		LBaseMaxBytes:         64 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { _ = fileSystem.failure.set(classifyReadError(err)) },
		},
	}
	options.Experimental.CompactionScheduler = &serialScheduler{}
	options.Experimental.FileCacheShards = 1
	options.Experimental.DisableIngestAsFlushable = func() bool { return true } // Keeps the order that writeSequence relies on.
	options.Experimental.ReadSamplingMultiplier = -1                            // Reads never cause compactions.
	// Pages, sets and certificates go to blob files, which compactions do not rewrite.
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: 512, MaxBlobReferenceDepth: 64, RewriteMinimumAge: PageRetention, TargetGarbageRatio: 0.3,
		}
	}
	options.Experimental.SpanPolicyFunc = findSpanEnd
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].IndexBlockSize = 4 << 10
	}
	options.EnsureDefaults()
	return options
}

// findSpanEnd gives the objects' keys, the pages and the sets files of their own. A table with a few keys on either side of
// the objects would overlap each of theirs, and a blob file with both pages and sets would outlive its sets.
func findSpanEnd(startKey []byte) (_ pebble.SpanPolicy, endKey []byte, _ error) {
	for _, boundary := range []string{aliasPrefix, purgePrefix, pagePrefix, setPrefix} {
		if string(startKey) < boundary {
			return pebble.SpanPolicy{}, []byte(boundary), nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// openDatabase falls back to read-only mode on a full disk, since opening for writing needs space.
func openDatabase(directory string, options Options) (*database, error) {
	db, err := openPebble(directory, options, false)
	if durable.IsDiskFull(err) && syncLogs(options.FileSystem, directory) == nil {
		if readOnly, readOnlyErr := openPebble(directory, options, true); readOnlyErr == nil {
			options.Logger.Warn("the ledger's disk is full; it serves its stored epoch until there is free space", "error", err)
			return readOnly, nil
		}
	}
	return db, err
}

func openPebble(directory string, options Options, isReadOnly bool) (*database, error) {
	db := &database{directory: directory, failure: &failure{notification: make(chan error, 1)}}
	db.fileSystem = &failStopFS{FS: options.FileSystem, failure: db.failure, logger: options.Logger}
	if !isReadOnly {
		for _, name := range []string{rebuildDirectoryName, importDirectoryName} {
			_ = db.fileSystem.RemoveAll(db.fileSystem.PathJoin(directory, name)) // Its next use overwrites what remains.
		}
	}
	db.cache = newBlockCache(options.CacheBytes/2 + 2*memtableBytes) // Pebble reserves its memtables from the cache.
	db.options = newPebbleOptions(db.fileSystem, db.cache)
	db.options.ReadOnly = isReadOnly
	var err error
	db.pebble, err = pebble.Open(directory, db.options)
	if err != nil {
		db.cache.close()
		return nil, cmp.Or(db.failure.get(), classifyReadError(err))
	}
	if isReadOnly {
		err = db.checkBlobFiles()
	}
	if err == nil {
		err = db.sequence.load(db)
	}
	if err != nil {
		return nil, errors.Join(err, db.close())
	}
	db.fileSystem.waitsForSpace.Store(true)
	return db, nil
}

// probeFreeSpace is the outcome of a write in read-only mode: the error of a full disk, or a
// failure that makes the owner reopen the ledger once a memtable fits.
func (d *database) probeFreeSpace() error {
	fileSystem := d.fileSystem.FS
	path := fileSystem.PathJoin(d.directory, "free-space-probe")
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, 2*memtableBytes))
		err = errors.Join(err, file.Close(), fileSystem.Remove(path))
	}
	if err != nil {
		return fmt.Errorf("the ledger is read-only: %w", err)
	}
	return d.failure.set(errors.New("the ledger was opened read-only on a full disk, which now has space; it must be reopened"))
}
