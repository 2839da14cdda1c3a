package session

import (
	"bytes"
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

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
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

// Epoch implements client.Client.Epoch.
func (c *Client) Epoch() model.Epoch { return c.DescribeEpoch(c.Checkpoint().Header) }

// DescribeEpoch converts header.
func (c *Client) DescribeEpoch(header certificate.Header) model.Epoch {
	return model.Epoch{
		Number: header.Epoch, Time: header.Time().UTC(), ManifestRoot: header.ManifestRoot,
		FileCount: header.FileCount, ByteCount: header.ByteCount, IsStale: c.IsStale(header),
		IsUnconfirmed: c.Freshness.IsMarked(),
	}
}

// WaitForEpoch returns once c has verified epoch or a later one.
func (c *Client) WaitForEpoch(ctx context.Context, epoch uint64) error {
	for isRetry := false; c.Checkpoint().Header.Epoch < epoch; isRetry = true {
		pending := c.PrepareQuery(protocol.Query{Newest: true}, c.Checkpoint(), nil)
		pending.Plan.IsRandom = isRetry // The nearest server may be cut off.
		answer, err := c.AskPending(ctx, pending)
		if err == nil && answer.Header.Epoch < epoch && isRetry {
			err = wakeup.Sleep(ctx, epochPollInterval)
		}
		if err != nil {
			return fmt.Errorf("wait for epoch=%d: %w", epoch, err)
		}
	}
	return nil
}

// Checkpoint returns the newest verified checkpoint.
func (c *Client) Checkpoint() certificate.Checkpoint { return *c.Epochs.Newest.Load() }

// IsStale reports whether a newer header should exist by the local clock. It fails no read.
func (c *Client) IsStale(header certificate.Header) bool {
	return time.Now().After(c.computeStaleTime(header))
}

// IsStaleAt implements client.Client.IsStaleAt.
func (c *Client) IsStaleAt(checkTime time.Time) bool {
	return checkTime.After(c.computeStaleTime(c.Checkpoint().Header))
}

func (c *Client) computeStaleTime(header certificate.Header) time.Time {
	return header.Time().Add(staleEpochCount * c.Genesis.Policy.EpochInterval)
}

// epochTracker holds the newest verified checkpoint. It only moves forward.
type epochTracker struct {
	archiveID signing.Hash
	Newest    atomic.Pointer[certificate.Checkpoint]
	// savedEpoch is the newest epoch that adopt has tried to save. saveMutex serializes those attempts.
	savedEpoch atomic.Uint64
	saveMutex  sync.Mutex
	// verifyMutex makes concurrent answers of one epoch share one verification. It guards lastProof.
	verifyMutex sync.Mutex
	lastProof   verifiedProof
	filePath    string
	// savedDistances are those of the file when the client started.
	savedDistances []protocol.Distance
}

// verifiedProof is a freshness certificate whose signatures have been verified for an answer at header.
type verifiedProof struct {
	header  certificate.Header
	encoded []byte
	proof   *freshness.Certificate
}

type checkpointFile struct {
	Version int                 `cbor:"1,keyasint"`
	Header  certificate.Header  `cbor:"2,keyasint"`
	Voters  membership.VoterSet `cbor:"3,keyasint"`
	// HeaderHash detects a damaged file.
	HeaderHash signing.Hash        `cbor:"4,keyasint"`
	Distances  []protocol.Distance `cbor:"5,keyasint,omitempty"`
	// AggregationKeys are those of Voters.
	AggregationKeys []aggregate.PublicKey `cbor:"6,keyasint,omitempty"`
}

func getSavedKeys(saved checkpointFile) membership.VoterKeys {
	return membership.VoterKeys{Voters: saved.Voters, AggregationKeys: saved.AggregationKeys}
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
			checkpoint = certificate.Checkpoint{Header: saved.Header, VoterKeys: getSavedKeys(saved)}
		}
	}
	tracker.Newest.Store(&checkpoint)
	return tracker, nil
}

// verify returns the header that answer proves from base, and adopts it if it is the newest. proof is the
// answer's freshness certificate, or nil. It applies to that header and to the newest.
func (t *epochTracker) verify(base certificate.Checkpoint, answer protocol.Answer) (_ certificate.Header, proof *freshness.Certificate, err error) {
	t.verifyMutex.Lock()
	defer t.verifyMutex.Unlock()
	newest := *t.Newest.Load()
	if answer.Chain != nil && isCrossed(base.Header, newest.Header, answer.Chain.Latest.Header) {
		return base.Header, nil, errCrossedQuery
	}
	if chain := answer.Chain; chain != nil && !isProvenByFreshness(answer, newest) {
		if base, err = advanceCheckpoint(t.archiveID, base, newest, *chain); err != nil {
			return base.Header, nil, err
		}
		answer.Chain = nil
	}
	if last := t.lastProof; answer.Chain == nil && base.Header == last.header && bytes.Equal(answer.Freshness, last.encoded) {
		proof = last.proof
	} else {
		var verified certificate.VerifiedChain
		if verified, proof, err = answer.VerifyEpoch(t.archiveID, base); err != nil {
			return base.Header, nil, err
		}
		base = verified.Checkpoint
	}
	t.adopt(base)
	if proof == nil || base.Header.RecordHash != t.Newest.Load().Header.RecordHash {
		return base.Header, nil, nil // The voters of a lost generation know nothing of its successor.
	}
	t.lastProof = verifiedProof{base.Header, answer.Freshness, proof}
	return base.Header, proof, nil
}

// isProvenByFreshness reports whether the freshness certificate of answer stands for the commits of
// its chain. A header in the epoch of newest needs neither, and must equal it.
func isProvenByFreshness(answer protocol.Answer, newest certificate.Checkpoint) bool {
	latest := answer.Chain.Latest
	return len(answer.Freshness) > 0 && !certificate.HasCommits(latest) && !latest.Header.ChangesVoters() && latest.Header.Epoch != newest.Header.Epoch
}

// adopt makes a verified checkpoint the newest, unless a newer one is known. It saves the checkpoint
// before any result depends on it, since the process may end by a signal.
func (t *epochTracker) adopt(next certificate.Checkpoint) {
	for newest := t.Newest.Load(); next.Header.Epoch > newest.Header.Epoch; newest = t.Newest.Load() {
		t.Newest.CompareAndSwap(newest, &next)
	}
	if t.savedEpoch.Load() < next.Header.Epoch {
		t.saveMutex.Lock()
		defer t.saveMutex.Unlock()
		_ = t.save(nil) // Close repeats a failed write, and reports it.
		t.savedEpoch.Store(max(t.savedEpoch.Load(), next.Header.Epoch))
	}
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
	if err != nil || saved.Version != checkpointFileVersion || saved.HeaderHash != saved.Header.Hash() || saved.Header.NextVoterSetHash != getSavedKeys(saved).HashVoters() {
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
	newest := t.Newest.Load()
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
	data := signing.Encode(checkpointFile{checkpointFileVersion, newest.Header, newest.Voters, newest.Header.Hash(), distances, newest.AggregationKeys})
	if err := durable.WriteFile(t.filePath, data, 0o600); err != nil {
		return fmt.Errorf("save the newest epoch: %w", err)
	}
	return nil
}
