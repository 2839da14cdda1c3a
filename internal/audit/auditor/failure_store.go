package auditor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// failureFileName holds an array of storedFailure. It exists only after a server has failed for its conduct.
const failureFileName = "conduct-v1.cbor"

// outcomeSuspicion is the key of the failure that is recorded for any mix of suspicionOutcomes.
const outcomeSuspicion = attestation.OutcomeWithholding

// storedFailure records that this server, or most auditors of Server, failed it with Outcome.
type storedFailure struct {
	Server  signing.PublicKey   `cbor:"1,keyasint"`
	Outcome attestation.Outcome `cbor:"2,keyasint"`
	// Expiry is from [attestation.EncodeExpiry].
	Expiry uint64 `cbor:"3,keyasint"`
	// FileLists holds the denied files of each verdict. The failure stands while MajorityCount of the lists
	// have an unproven file. Incarnation is the server's when the failure was recorded.
	FileLists     [][]content.ID      `cbor:"4,keyasint,omitempty"`
	Incarnation   signing.Incarnation `cbor:"5,keyasint"`
	MajorityCount int                 `cbor:"6,keyasint,omitempty"`
	// IsOwn marks the files that this server saw denied itself, which are stored apart from those of a majority.
	IsOwn bool `cbor:"7,keyasint,omitempty"`
}

type failureKey struct {
	server  signing.PublicKey
	outcome attestation.Outcome
	isOwn   bool
}

func (f *storedFailure) getKey() failureKey { return failureKey{f.Server, f.Outcome, f.IsOwn} }

// failureStore holds at most six failures of each server. Losing it delays a verdict and no more.
// The goroutine of Run owns it, except for isChanged and isWriting.
type failureStore struct {
	failures             map[failureKey]storedFailure
	writtenAt            time.Time
	isChanged, isWriting atomic.Bool
}

// add keeps the failure with the later expiry. A new one makes a write due at once.
func (f *failureStore) add(failure storedFailure) {
	previous, isKnown := f.failures[failure.getKey()]
	if failure.Expiry <= previous.Expiry {
		return
	}
	f.failures[failure.getKey()] = failure
	f.isChanged.Store(true)
	if !isKnown {
		f.writtenAt = time.Time{}
	}
}

// load reads the file in directory, unless directory is empty or has none.
func (f *failureStore) load(directory string) error {
	f.failures = map[failureKey]storedFailure{}
	if directory == "" {
		return nil
	}
	encoded, err := os.ReadFile(filepath.Join(directory, failureFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var failures []storedFailure
	if err == nil {
		failures, err = signing.Decode[[]storedFailure](encoded)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", failureFileName, err)
	}
	for _, failure := range failures {
		f.failures[failure.getKey()] = failure
	}
	return nil
}

// maintainFailures drops the failures that are not in force, and writes the others after a change.
// A later expiry, or a write that failed, waits until an audit interval after the last write.
func (s *Service) maintainFailures(ctx context.Context, now time.Time) {
	f := &s.failureStore
	if len(f.failures) == 0 || now.Sub(f.writtenAt) < s.config.Policy.AuditInterval || f.isWriting.Load() {
		return
	}
	maps.DeleteFunc(f.failures, func(_ failureKey, failure storedFailure) bool { return s.computeRemainingTime(&failure) <= 0 })
	if !f.isChanged.Swap(false) || s.config.DataDirectory == "" {
		return
	}
	encoded := signing.Encode(slices.AppendSeq([]storedFailure{}, maps.Values(f.failures)))
	f.writtenAt = now
	f.isWriting.Store(true)
	s.workers.Go(func() {
		defer f.isWriting.Store(false)
		if err := durable.WriteFile(filepath.Join(s.config.DataDirectory, failureFileName), encoded, 0o644); err != nil && ctx.Err() == nil {
			f.isChanged.Store(true)
			s.logger.Warn("cannot store the conduct failures; they are kept in memory", "error", err)
		}
	})
}
