package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// listBatchSize is the number of children read from the manifest at one time.
	listBatchSize = 1024
	// startTimeout covers the catch-up of a server that has missed little. After it, a client is better served by a prompt 503.
	startTimeout = 5 * time.Second
)

var errNotReady = publicerror.Errorf("this server is still fetching the newest epoch")

// Catchup finds newer epochs. catchup.Service implements it.
type Catchup interface {
	CaughtUp() <-chan struct{}
	// FindNewestEpoch asks a few peers, for a bounded time. The epoch is the ledger's, or else NewerEpoch's.
	FindNewestEpoch(ctx context.Context) (uint64, error)
	NewerEpoch() *catchup.NewerEpoch
}

// Freshness holds the voters' certificate. certifier.Service implements it.
type Freshness interface {
	// FindFreshEpoch returns the earliest epoch from which an answer is fresh. ok is false without a certificate.
	FindFreshEpoch(ctx context.Context) (epoch uint64, ok bool)
}

// Directory describes servers. api.Handler implements it.
type Directory interface {
	// FindMirrors returns the servers that may hold a live object.
	FindMirrors(id content.ID, addedEpoch uint64) []protocol.Mirror
	DescribeLink() protocol.Link
}

// Ledger is the lookup.Replica of a server. All exported fields are required.
type Ledger struct {
	Ledger    *ledger.Ledger
	Catchup   Catchup
	Freshness Freshness
	Directory

	resolutions resolutionCache
	purges      purgeSearch
	// lastFreshEpoch is that of the last certificate. It outlasts the certificate, whose header may take longer to arrive.
	lastFreshEpoch atomic.Uint64
	// startDeadline is startTimeout after the first request that found the server starting.
	startDeadline atomic.Pointer[time.Time]
}

func (l *Ledger) checkReady() error {
	select {
	case <-l.Catchup.CaughtUp():
		return nil
	default:
		return errNotReady
	}
}

// waitUntilReady is checkReady after a wait until startDeadline, since a plain client asks no other server.
func (l *Ledger) waitUntilReady(ctx context.Context) error {
	if l.checkReady() == nil {
		return nil
	}
	l.startDeadline.CompareAndSwap(nil, new(time.Now().Add(startTimeout)))
	ctx, cancel := context.WithDeadline(ctx, *l.startDeadline.Load())
	defer cancel()
	select {
	case <-l.Catchup.CaughtUp():
	case <-ctx.Done():
	}
	return l.checkReady()
}

// Resolve implements lookup.Catalog. A miss costs what a hit costs, except in an epoch that the server lacks.
func (l *Ledger) Resolve(ctx context.Context, reference lookup.Reference) (lookup.File, error) {
	if err := l.waitUntilReady(ctx); err != nil {
		return lookup.File{}, err
	}
	freshEpoch, hasProof := l.findFreshEpoch(ctx)
	if isLivePath(reference) {
		if err := l.waitForHeader(ctx, freshEpoch); err != nil {
			return lookup.File{}, err
		}
	}
	result := l.resolveStored(reference)
	isPinnedAhead := isPinnedAfter(reference, result.epoch)
	if isPinnedAhead { // Its command may not have waited.
		if _, err := l.Catchup.FindNewestEpoch(ctx); err != nil {
			return lookup.File{}, err
		}
	}
	if isPinnedAhead || !hasProof || result.epoch < freshEpoch {
		result = l.resolveNewest(ctx, reference, hasProof)
	}
	switch {
	case hasProof && result.epoch >= freshEpoch:
		return result.file, result.err
	case result.err == nil:
		result.file.IsUnconfirmed = true
		return result.file, nil
	case reference.Kind != lookup.ByPath, errors.Is(result.err, lookup.ErrRetired) && l.mayBeRestored(reference):
		return result.file, lookup.ConvertUnconfirmedNotFound(result.err, lookup.LatestEpoch, result.epoch)
	default:
		return result.file, lookup.ConvertUnconfirmedNotFound(result.err, reference.Epoch, result.epoch)
	}
}

// mayBeRestored reports whether a later epoch can end the retirement of the version that reference selects by path.
func (l *Ledger) mayBeRestored(reference lookup.Reference) bool {
	tree := l.Ledger.Current().Tree
	entry, _, err := tree.Lookup(reference.Path, reference.Epoch)
	isRestorable, nextErr := tree.IsRestorable(entry)
	return isRestorable || err != nil || nextErr != nil
}

// ResolveLocally implements lookup.Replica. While the ledger is known to be behind, it checks a
// live file against the newer epoch, which may have retired it. It also reads an epoch there that the ledger lacks.
func (l *Ledger) ResolveLocally(reference lookup.Reference) (lookup.File, uint64, error) {
	if err := l.checkReady(); err != nil {
		return lookup.File{}, 0, err
	}
	newer := l.Catchup.NewerEpoch()
	result := l.resolveStored(reference)
	if newer != nil && newer.Epoch > result.epoch && (result.err == nil || isPinnedAfter(reference, result.epoch)) {
		if ahead := l.resolveAhead(context.Background(), newer, newer.FailFastTree, reference); isUnproven(ahead.err) && l.Ledger.Current().Header.Epoch >= newer.Epoch {
			result = l.resolveStored(reference)
		} else if result.err != nil || !errors.Is(ahead.err, catchup.ErrNoPage) {
			result = ahead
		}
	}
	return result.file, result.epoch, result.err
}

// isLivePath reports whether any later epoch may give reference another file.
func isLivePath(reference lookup.Reference) bool {
	return reference.Kind == lookup.ByPath && reference.Epoch == lookup.LatestEpoch
}

func isPinnedAfter(reference lookup.Reference, epoch uint64) bool {
	return reference.Kind == lookup.ByPath && reference.Epoch != lookup.LatestEpoch && reference.Epoch > epoch
}

// resolveStored resolves reference in the ledger's epoch.
func (l *Ledger) resolveStored(reference lookup.Reference) resolution {
	state := l.Ledger.Current()
	result := resolution{epoch: state.Header.Epoch}
	var isCached bool
	result.file, isCached = l.resolutions.lookup(state, reference)
	if isCached {
		return result
	}
	reference.Path = strings.Clone(reference.Path) // It may be part of a larger request.
	if reference.Kind == lookup.ByPath {
		if result.err = checkNotSkipped(state, reference.Epoch); result.err == nil {
			result.file, result.err = resolvePath(state.Tree, l.Ledger.FindRetiredPath, result.epoch, reference.Path, reference.Epoch)
		}
	} else {
		result.file, result.err = l.resolveHash(reference)
	}
	if result.err == nil {
		l.resolutions.store(result.epoch, reference, result.file)
	}
	return result
}

// checkNotSkipped refuses an epoch that a recovery has skipped. A lost history may have had other files in it.
func checkNotSkipped(state *ledger.State, epoch uint64) error {
	if state.Members.BaseEpochs.IsSkipped(epoch, state.Header.Epoch) {
		return fmt.Errorf("epoch=%d was %w: a recovery has skipped it", epoch, lookup.ErrRetired)
	}
	return nil
}

// checkNewerEpoch is checkNotSkipped for a read of epoch from newer, whose membership is unknown.
func checkNewerEpoch(state *ledger.State, newer *catchup.NewerEpoch, epoch uint64) error {
	if generation := membership.GetGeneration(newer.Epoch); generation > membership.GetGeneration(state.Header.Epoch) && generation > membership.GetGeneration(epoch) {
		return fmt.Errorf("a recovery may have skipped epoch=%d: %w", epoch, catchup.ErrBehind)
	}
	return checkNotSkipped(state, epoch)
}

// retiredPathFinder has the contract of [manifest.FindRetiredPathInTree].
type retiredPathFinder func(tree manifest.Tree, path string, epoch uint64) (manifest.Entry, error)

// resolvePath resolves path as of epoch in tree, the manifest of newestEpoch.
func resolvePath(tree manifest.Tree, findRetiredPath retiredPathFinder, newestEpoch uint64, path string, epoch uint64) (lookup.File, error) {
	if epoch == lookup.LatestEpoch {
		epoch = newestEpoch
	} else if epoch > newestEpoch {
		return lookup.File{}, fmt.Errorf("epoch=%d: %w: the newest is %d", epoch, lookup.ErrNotFound, newestEpoch)
	}
	if err := manifest.ValidatePath(path); err != nil {
		return lookup.File{}, fmt.Errorf("%w: %w", lookup.ErrNotFound, err)
	}
	entry, _, err := tree.Lookup(path, epoch)
	if err != nil {
		return lookup.File{}, err
	}
	availability := entry.AvailabilityAt(epoch)
	if availability == manifest.Readable {
		return convertEntry(entry), nil
	}
	isDirectory, err := tree.IsDirectory(path, epoch)
	switch {
	case err != nil:
	case isDirectory:
		err = fmt.Errorf("path=%q %w", path, lookup.ErrIsDirectory)
	case availability == manifest.Retired:
		err = newRetiredError(path, entry.RetiredEpoch, entry.Reason, entry.Object.ID)
	default:
		err = cmp.Or(checkNotRetired(tree, findRetiredPath, path, epoch), fmt.Errorf("path=%q: %w in epoch=%d", path, lookup.ErrNotFound, epoch))
	}
	return lookup.File{}, err
}

// checkNotRetired returns the error of a retired file if directory, which has no live one in epoch, has one.
func checkNotRetired(tree manifest.Tree, findRetiredPath retiredPathFinder, directory string, epoch uint64) error {
	entry, err := findRetiredPath(tree, directory, epoch)
	if entry.IsRetired() {
		return newRetiredError(entry.Path, entry.RetiredEpoch, entry.Reason, entry.Object.ID)
	}
	return err
}

func convertEntry(entry manifest.Entry) lookup.File {
	return lookup.File{
		Path: entry.Path, Object: entry.Object, AddedEpoch: entry.AddedEpoch,
		ModifiedUnix: entry.ModifiedUnix, AddedUnix: entry.AddedUnix, IsRetired: entry.IsRetired(),
	}
}

// newRetiredError returns the body of a 410 for a path.
func newRetiredError(path string, retiredEpoch uint64, reason string, id content.ID) error {
	return fmt.Errorf("path=%q was %w in epoch=%d: reason=%q, blake3:%s", path, lookup.ErrRetired, retiredEpoch, reason, id)
}

func (l *Ledger) resolveHash(reference lookup.Reference) (lookup.File, error) {
	record, exists, err := l.Ledger.LookupHash(reference.Hash, reference.Kind == lookup.BySHA256)
	switch {
	case err != nil:
		return lookup.File{}, err
	case !exists:
		return lookup.File{}, fmt.Errorf("hash=%s: %w", reference.Hash, lookup.ErrNotFound)
	case !record.IsLive():
		return lookup.File{}, fmt.Errorf("hash=%s was %w in epoch=%d", reference.Hash, lookup.ErrRetired, record.RetiredEpoch)
	}
	return lookup.File{Path: record.Path, Object: record.Object, AddedEpoch: record.AddedEpoch}, nil
}

// RefreshEpoch implements lookup.Catalog.
func (l *Ledger) RefreshEpoch(ctx context.Context) (uint64, error) {
	if err := l.waitUntilReady(ctx); err != nil {
		return 0, err
	}
	return l.Catchup.FindNewestEpoch(ctx)
}

// ConfirmEpoch implements lookup.Catalog.
func (l *Ledger) ConfirmEpoch(ctx context.Context, selectedEpoch uint64) (epoch uint64, isConfirmed bool, err error) {
	if err := l.waitUntilReady(ctx); err != nil {
		return 0, false, err
	}
	freshEpoch, hasProof := l.findFreshEpoch(ctx)
	if selectedEpoch > l.getKnownEpoch() {
		if err := l.waitForHeader(ctx, freshEpoch); err != nil {
			return 0, false, err
		}
	}
	newer := l.Catchup.NewerEpoch()
	epoch = l.Ledger.Current().Header.Epoch
	if newer != nil && (!hasProof || epoch < freshEpoch) {
		epoch = max(epoch, newer.Epoch)
	}
	return epoch, hasProof && epoch >= freshEpoch, nil
}

// List implements lookup.Catalog. Each batch uses the newest tree, which answers
// for every past epoch, so a slow reader does not outlast the pages of an old root.
func (l *Ledger) List(ctx context.Context, query lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	if query.Directory != "" && manifest.ValidatePath(query.Directory) != nil {
		return nil
	}
	query.BatchSize = cmp.Or(query.BatchSize, listBatchSize)
	for ctx.Err() == nil {
		children, err := l.listChildren(query)
		if err != nil {
			return err
		}
		for _, child := range children {
			name, isDirectory := strings.CutSuffix(child.Name, "/")
			entry := lookup.ListEntry{Name: name, IsDirectory: isDirectory, File: convertEntry(child.Entry)}
			if err := visit(entry); err != nil {
				return err
			}
			query.AfterName = child.Name
		}
		if len(children) < query.BatchSize {
			return nil
		}
	}
	return ctx.Err()
}

// FindOperator returns the index of the operator of an active server.
func (l *Ledger) FindOperator(key signing.PublicKey) (int, bool) {
	members := l.Ledger.Current().Members
	index, ok := members.FindServer(key)
	if !ok || members.Servers[index].State != membership.ServerActive {
		return 0, false
	}
	return members.Servers[index].OperatorIndex, true
}

// FindAddress implements lookup.Catalog.
func (l *Ledger) FindAddress(context.Context) (string, error) {
	return l.Ledger.Current().Members.Address, nil
}

// Mirrors implements lookup.Catalog.
func (l *Ledger) Mirrors(_ context.Context, file lookup.File) ([]download.Mirror, error) {
	// The object may be older than this path, and audited since then.
	record, exists, err := l.Ledger.LookupID(file.Object.ID)
	if err != nil {
		return nil, err
	}
	if !exists || !record.IsLive() {
		record.AddedEpoch = file.AddedEpoch // It is from an epoch that the ledger lacks.
	}
	found := l.FindMirrors(file.Object.ID, record.AddedEpoch)
	mirrors := make([]download.Mirror, len(found))
	for index, mirror := range found {
		mirrors[index] = schedule.ConvertMirror(mirror)
	}
	return mirrors, nil
}
