package ledger

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// A backup file is a second form of a ledger. It is only appended to or replaced by a rename, so
// every copy of it, also one that is taken while it grows, holds a whole epoch.
// docs/design/storage.md specifies it.
const (
	backupMagic = "mirrormesh-ledger-backup/1\n"
	// pagesRecord holds pages, each after its length. ancestorsRecord holds the next header hashes.
	// epochRecord holds a backupEpoch.
	pagesRecord, ancestorsRecord, epochRecord = 'p', 'a', 'e'
	lengthBytes                               = 4
	recordHeaderBytes                         = 1 + lengthBytes

	// minBackupGrowthBytes is appended, at least, before the file is written anew.
	minBackupGrowthBytes = 1 << 20
	backupRetryInterval  = 10 * time.Second
)

// backupEpoch follows the pages of its epoch.
type backupEpoch struct {
	// Chain leads from the epoch of the previous record, or from the genesis.
	Chain certificate.Chain `cbor:"1,keyasint"`
	// Members is absent if it equals that of the previous record.
	Members *membership.Membership `cbor:"2,keyasint,omitempty"`
}

// backupWriter appends the epochs of a ledger to one file.
type backupWriter struct {
	ledger *Ledger
	file   *os.File
	// written is the last epoch in file. It starts as the zero State, with an empty manifest.
	written   *State
	byteCount int64
}

// MaintainBackup keeps the file at path at the ledger's epoch until ctx ends, for as long as the
// server's operator is among the oldest HolderCount. Otherwise it deletes the file.
func (l *Ledger) MaintainBackup(ctx context.Context, path string) {
	startEpoch := l.Current().Header.Epoch
	for hasWarned := false; ctx.Err() == nil; {
		state := l.Current()
		err := l.releaseBackup(path, state, state.Header.Epoch > startEpoch)
		switch {
		case err != nil:
		case !l.needsBackup(state):
			if err = os.Remove(path); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		case state.Header.Epoch > 0:
			err = l.writeBackup(ctx, path)
		}
		if err != nil && ctx.Err() == nil {
			if !hasWarned {
				l.options.Logger.Warn("cannot update the backup of the ledger", "path", path, "error", err)
			}
			hasWarned = true
			retryCtx, cancel := context.WithTimeout(ctx, backupRetryInterval)
			_ = l.WaitForEpoch(retryCtx, state.Header.Epoch+1)
			cancel()
			continue
		}
		_ = l.WaitForEpoch(ctx, state.Header.Epoch+1)
	}
}

// releaseBackup returns nil if the file at path may be replaced or deleted, which loses no epoch that state lacks.
// hasAdvanced means that state was certified after the start, so that its generation had no later epoch then.
func (l *Ledger) releaseBackup(path string, state *State, hasAdvanced bool) error {
	var last certificate.Header
	reader, damage := openBackup(path)
	if errors.Is(damage, fs.ErrNotExist) {
		return nil
	} else if damage == nil {
		defer func() { _ = reader.file.Close() }()
		last, damage = reader.getLast().Chain.Latest.Header, reader.scanErr
	}
	if damage != nil && durable.ClassifyReadError(damage) == durable.ReadPostponed {
		return damage
	}
	if last.Epoch > state.Header.Epoch {
		if _, err := l.verifyCertificates(certificate.GenesisCheckpoint(l.genesis), reader.getLast().Chain); err == nil {
			return fmt.Errorf("it has a later epoch than the ledger's epoch=%d; move it elsewhere if that epoch is lost", state.Header.Epoch)
		}
	}
	if membership.GetGeneration(last.Epoch) < membership.GetGeneration(state.Header.Epoch) {
		if hash, err := state.History.FindHeaderHash(last.Epoch); damage == nil && err == nil && hash == last.Hash() {
			return nil
		}
		keptPath, err := Directory{Path: path, FileSystem: vfs.Default}.SetAside(ReasonDamaged)
		if err == nil {
			l.options.Logger.Warn("keeping a backup of the ledger that may have epochs which a recovery has skipped", "path", keptPath)
		}
		return err
	}
	if damage != nil && !hasAdvanced {
		return fmt.Errorf("it may hide a later epoch than the ledger's epoch=%d, and is kept until the next one: %w", state.Header.Epoch, damage)
	}
	return nil
}

// needsBackup reports whether the archive has at most HolderCount storing operators, or the server belongs to
// one of the oldest HolderCount.
func (l *Ledger) needsBackup(state *State) bool {
	members, holderCount := state.Members, state.Members.ResolvePolicy(l.genesis.Policy).HolderCount
	operatorIndex, olderCount := members.FindAccount(l.options.ServerKey), 0
	for index := range operatorIndex {
		if len(members.ActiveServers(index)) > 0 {
			olderCount++
		}
	}
	return members.StoringOperatorCount() <= holderCount || (operatorIndex != membership.UnknownOperator && olderCount < holderCount)
}

// writeBackup replaces the file at path, and appends each epoch until the file has doubled.
func (l *Ledger) writeBackup(ctx context.Context, path string) error {
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	defer func() { _, _ = file.Close(), os.Remove(file.Name()) }() // The name is absent after the rename.
	writer := &backupWriter{ledger: l, file: file, written: &State{}}
	if _, err := file.WriteString(backupMagic); err != nil {
		return err
	}
	if err := errors.Join(writer.appendEpoch(ctx), file.Sync()); err != nil {
		return err
	}
	created, err := file.Stat()
	if err != nil {
		return err
	}
	if err := errors.Join(os.Rename(file.Name(), path), durable.SyncDirectory(filepath.Dir(path))); err != nil {
		return err
	}
	for maxByteCount := 2*writer.byteCount + minBackupGrowthBytes; writer.byteCount < maxByteCount && l.needsBackup(writer.written); {
		if err := l.WaitForEpoch(ctx, writer.written.Header.Epoch+1); err != nil && l.Current() == writer.written {
			return err
		}
		if err := writer.appendEpoch(context.WithoutCancel(ctx)); err != nil { // A stop leaves no epoch out.
			return err
		}
		if current, err := os.Stat(path); err != nil || !os.SameFile(current, created) {
			return nil // Another program has deleted or replaced it, so the caller writes it anew.
		}
	}
	return nil
}

// appendEpoch appends what the ledger's current epoch adds to w.written.
func (w *backupWriter) appendEpoch(ctx context.Context) error {
	state, output := w.ledger.Current(), bufio.NewWriter(w.file)
	writeRecord := func(kind byte, payload []byte) {
		// output keeps the first error for Flush.
		_, _ = output.Write(binary.BigEndian.AppendUint32([]byte{kind}, uint32(len(payload))))
		_, _ = output.Write(payload)
		w.byteCount += int64(recordHeaderBytes + len(payload))
	}
	hashes, err := findPagesNotIn(w.ledger.pages, state.Header, w.written.Header)
	if err != nil {
		return err
	}
	var payload []byte
	for chunk := range slices.Chunk(hashes, MaxFetchedPageCount) {
		pages, err := w.ledger.pages.Pages(chunk)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		payload = payload[:0]
		for _, page := range pages {
			payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(page.Bytes()))), page.Bytes()...)
		}
		writeRecord(pagesRecord, payload)
	}
	for start := w.written.Header.AncestorCount; start < state.Header.AncestorCount; start += MaxFetchedAncestorCount {
		hashes, err := state.History.ListHeaderHashes(ctx, start, min(MaxFetchedAncestorCount, state.Header.AncestorCount-start))
		if err != nil {
			return err
		}
		writeRecord(ancestorsRecord, signing.Encode(hashes))
	}
	var record backupEpoch
	record.Chain, err = w.ledger.ChainTo(state, w.written.Header.Epoch, math.MaxInt)
	if err != nil {
		return err
	}
	record.Chain.Ancestry = nil
	if state.Header.MembershipRoot != w.written.Header.MembershipRoot {
		record.Members = state.Members
	}
	writeRecord(epochRecord, signing.Encode(record))
	w.written = state
	return output.Flush()
}
