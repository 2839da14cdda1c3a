package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	checkpointFileVersion = 1
	// staleEpochCount is the age of a header, in epoch intervals, from which it is stale.
	staleEpochCount   = 3
	epochPollInterval = 100 * time.Millisecond
	// saveLockTimeout bounds the wait for a suspended process that holds the lock of the checkpoint file.
	saveLockTimeout = time.Second
	// A failed read of that file is repeated, since Windows refuses one during another process's rename.
	maxLoadRetryCount = 3
	loadRetryDelay    = 10 * time.Millisecond
)

// Epoch describes a certified epoch.
type Epoch struct {
	Number       uint64    `json:"epoch"`
	Time         time.Time `json:"time"`
	ManifestRoot Hash      `json:"manifest_root"`
	FileCount    uint64    `json:"file_count"`
	ByteCount    uint64    `json:"byte_count"`
	// IsStale is set if the epoch is much older than the archive's epoch interval: the mesh has
	// no quorum, every server asked is behind, or the local clock is wrong.
	IsStale bool `json:"stale"`
	// IsUnconfirmed is set if the last search for the newest epoch reached only servers that are cut
	// off from the voters. A later epoch may then exist.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
}

// Epoch returns the newest epoch that c has verified. It contacts no server.
func (c *Client) Epoch() Epoch { return c.describeEpoch(c.checkpoint().Header) }

func (c *Client) describeEpoch(header certificate.Header) Epoch {
	return Epoch{
		Number: header.Epoch, Time: header.Time().UTC(), ManifestRoot: header.ManifestRoot,
		FileCount: header.FileCount, ByteCount: header.ByteCount, IsStale: c.isStale(header),
		IsUnconfirmed: c.epochs.unconfirmedAt.Load() != nil,
	}
}

// waitForEpoch returns once c has verified epoch or a later one.
func (c *Client) waitForEpoch(ctx context.Context, epoch uint64) error {
	hasEpoch := func(answer *view) bool { return answer.header.Epoch >= epoch }
	for c.checkpoint().Header.Epoch < epoch {
		answer, err := c.askQuery(ctx, protocol.Query{Newest: true})
		if err == nil && !hasEpoch(answer) {
			answer, err = c.pollOperators(ctx, protocol.Query{}, hasEpoch)
		}
		if err == nil && !hasEpoch(answer) {
			err = wakeup.Sleep(ctx, epochPollInterval)
		}
		if err != nil {
			return fmt.Errorf("wait for epoch=%d: %w", epoch, err)
		}
	}
	return nil
}

func (c *Client) checkpoint() certificate.Checkpoint { return *c.epochs.newest.Load() }

// isStale reports whether a newer header should exist by the local clock. It only ever causes
// further queries, so a wrong clock or a mesh without a quorum fails no read.
func (c *Client) isStale(header certificate.Header) bool {
	return time.Now().After(c.computeStaleTime(header))
}

// IsStaleAt returns the value that [Epoch.IsStale] of the newest verified epoch has at checkTime.
func (c *Client) IsStaleAt(checkTime time.Time) bool {
	return checkTime.After(c.computeStaleTime(c.checkpoint().Header))
}

func (c *Client) computeStaleTime(header certificate.Header) time.Time {
	return header.Time().Add(staleEpochCount * c.genesis.Policy.EpochInterval)
}

// epochTracker holds the newest verified checkpoint. It only moves forward.
type epochTracker struct {
	archiveID signing.Hash
	newest    atomic.Pointer[certificate.Checkpoint]
	// At most one of confirmedAt and unconfirmedAt is set, by the last search for the newest epoch.
	confirmedAt, unconfirmedAt atomic.Pointer[time.Time]
	// markedLookupAt is the time of the last lookup after a failed confirmation, or nil if its answer was unmarked.
	markedLookupAt atomic.Pointer[time.Time]
	// isRetrying is set while a search runs in the background.
	isRetrying atomic.Bool
	// retryFailedAt is when such a search last ended without an answer.
	retryFailedAt atomic.Pointer[time.Time]
	// savedEpoch is the newest epoch that adopt has tried to save. saveMutex serializes those attempts.
	savedEpoch atomic.Uint64
	saveMutex  sync.Mutex
	// verifyMutex makes concurrent answers of one epoch share one verification.
	verifyMutex sync.Mutex
	// coldQuery is the query that confirms the checkpoint.
	coldQuery singleFlight
	// liveFilePoll is the poll of a lookup that has found a live file without a confirmation.
	liveFilePoll singleFlight
	// isolationProbe is the probe that lookups share while they wait for a confirmation.
	isolationProbe singleFlight
	filePath       string
	// savedDistances are those of the file when the client started.
	savedDistances []protocol.Distance
}

type checkpointFile struct {
	Version int                 `cbor:"1,keyasint"`
	Header  certificate.Header  `cbor:"2,keyasint"`
	Voters  membership.VoterSet `cbor:"3,keyasint"`
	// HeaderHash detects a damaged file.
	HeaderHash signing.Hash        `cbor:"4,keyasint"`
	Distances  []protocol.Distance `cbor:"5,keyasint,omitempty"`
}

func newEpochTracker(archiveID signing.Hash, checkpoint certificate.Checkpoint, stateDirectory string) (*epochTracker, error) {
	tracker := &epochTracker{archiveID: archiveID}
	if stateDirectory != "" {
		tracker.filePath = filepath.Join(stateDirectory, archiveID.String()+".checkpoint")
		saved, err := tracker.load()
		if err != nil {
			return nil, err
		}
		tracker.savedDistances = saved.Distances
		if saved.Header.Epoch > checkpoint.Header.Epoch {
			checkpoint = certificate.Checkpoint{Header: saved.Header, Voters: saved.Voters}
		}
	}
	tracker.newest.Store(&checkpoint)
	return tracker, nil
}

// verify returns the header that chain proves from base, and adopts it if it is the newest.
func (t *epochTracker) verify(base certificate.Checkpoint, chain certificate.Chain) (certificate.Header, error) {
	t.verifyMutex.Lock()
	defer t.verifyMutex.Unlock()
	next, err := advanceCheckpoint(t.archiveID, base, *t.newest.Load(), chain)
	if err == nil {
		t.adopt(next)
	}
	return next.Header, err
}

// adopt makes a verified checkpoint the newest, unless a newer one is known. It saves the checkpoint
// before any result depends on it, since the process may end by a signal.
func (t *epochTracker) adopt(next certificate.Checkpoint) {
	for newest := t.newest.Load(); next.Header.Epoch > newest.Header.Epoch; newest = t.newest.Load() {
		t.newest.CompareAndSwap(newest, &next)
	}
	if t.savedEpoch.Load() < next.Header.Epoch {
		t.saveMutex.Lock()
		defer t.saveMutex.Unlock()
		_ = t.save(nil) // Close repeats a failed write, and reports it.
		t.savedEpoch.Store(max(t.savedEpoch.Load(), next.Header.Epoch))
	}
}

// waitForColdQuery waits for a running query that may confirm the checkpoint, so that concurrent
// first reads do not each download a certificate. If none runs, the caller's query is that one,
// until it calls finish.
func (t *epochTracker) waitForColdQuery(ctx context.Context) (finish func()) {
	return t.coldQuery.waitOrStart(ctx)
}

// load returns the saved checkpoint. The file is a cache: if it is absent, damaged or another user's, the result
// is the zero checkpoint, and the client starts from the archive file. After any other error it may hold a later epoch.
func (t *epochTracker) load() (checkpointFile, error) {
	data, err := os.ReadFile(t.filePath)
	for retryCount := 0; mayHideCheckpoint(err) && retryCount < maxLoadRetryCount; retryCount++ {
		time.Sleep(loadRetryDelay)
		data, err = os.ReadFile(t.filePath)
	}
	if mayHideCheckpoint(err) {
		return checkpointFile{}, fmt.Errorf("read the newest known epoch: %w", err)
	}
	saved, err := signing.Decode[checkpointFile](data)
	if err != nil || saved.Version != checkpointFileVersion || saved.HeaderHash != saved.Header.Hash() || saved.Header.NextVoterSetHash != saved.Voters.Hash() {
		return checkpointFile{}, nil
	}
	saved.Distances = protocol.FilterDistances(saved.Distances)
	return saved, nil
}

// mayHideCheckpoint reports whether err, from reading a file, leaves open that this user has saved one at its path.
func mayHideCheckpoint(err error) bool {
	absenceErrors := []error{fs.ErrNotExist, fs.ErrPermission, syscall.ENOTDIR, syscall.EISDIR, syscall.ENAMETOOLONG, syscall.ELOOP}
	return err != nil && !slices.ContainsFunc(absenceErrors, func(target error) bool { return errors.Is(err, target) })
}

// save writes the checkpoint unless the file has a newer one. The write survives a power loss.
func (t *epochTracker) save(distances []protocol.Distance) error {
	if t.filePath == "" {
		return nil
	}
	newest := t.newest.Load()
	distances = protocol.FilterDistances(distances)
	isSaved := func(saved checkpointFile) bool {
		return saved.Header.Epoch > newest.Header.Epoch || (saved.Header.Epoch == newest.Header.Epoch && len(saved.Distances) >= len(distances))
	}
	if saved, err := t.load(); err != nil || isSaved(saved) {
		return err
	}
	directory := filepath.Dir(t.filePath)
	if _, err := os.Stat(directory); err != nil {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return fmt.Errorf("save the newest epoch: %w", err)
		}
		_ = durable.SyncDirectory(filepath.Dir(directory)) // The parent may be unreadable.
	}
	// Without the lock, as on a file system that has none, a concurrent process can only store an older epoch.
	lock := flock.New(t.filePath + ".lock")
	ctx, cancel := context.WithTimeout(context.Background(), saveLockTimeout)
	defer cancel()
	_, _ = lock.TryLockContext(ctx, time.Millisecond)
	defer func() { _ = lock.Close() }()
	saved, err := t.load()
	if err != nil || isSaved(saved) {
		return err
	}
	if distances == nil {
		distances = saved.Distances
	}
	data := signing.Encode(checkpointFile{checkpointFileVersion, newest.Header, newest.Voters, newest.Header.Hash(), distances})
	if err := durable.WriteFile(t.filePath, data, 0o600); err != nil {
		return fmt.Errorf("save the newest epoch: %w", err)
	}
	return nil
}
