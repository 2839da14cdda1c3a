package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// importTimeout is how long a lookup that no proof answers waits for the ledger.
const importTimeout = 5 * time.Second

// headerTimeout is how long a lookup waits for the header of an epoch that is known to exist.
const headerTimeout = 1500 * time.Millisecond

// headerPollInterval separates the polls of a lookup that still lacks that header.
const headerPollInterval = 250 * time.Millisecond

// maxSearchedVersionCount bounds the work for a hash at a path that a peer names without an epoch.
const maxSearchedVersionCount = 64

// resolution is the answer to a reference in one epoch.
type resolution struct {
	file  lookup.File
	epoch uint64
	err   error
}

// findFreshEpoch is [Freshness.FindFreshEpoch]. A ledger on a full disk retries only its next epoch, so
// a server that knows no header as late as the result asks its peers for one. Without a proof, epoch is that of the last one.
func (l *Ledger) findFreshEpoch(ctx context.Context) (epoch uint64, hasProof bool) {
	if epoch, hasProof = l.Freshness.FindFreshEpoch(ctx); !hasProof {
		return l.lastFreshEpoch.Load(), false
	}
	if l.lastFreshEpoch.Load() != epoch { // A store for each read would contend.
		l.lastFreshEpoch.Store(epoch)
	}
	if l.getKnownEpoch() < epoch {
		l.pollPeers(ctx)
	}
	return epoch, true
}

// getKnownEpoch returns the newest epoch whose header the server has.
func (l *Ledger) getKnownEpoch() uint64 {
	if newer := l.Catchup.NewerEpoch(); newer != nil {
		return max(newer.Epoch, l.Ledger.Current().Header.Epoch)
	}
	return l.Ledger.Current().Header.Epoch
}

func (l *Ledger) pollPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, headerTimeout)
	defer cancel()
	_, _ = l.Catchup.FindNewestEpoch(ctx) // The caller compares the epochs.
}

// waitForHeader returns catchup.ErrBehind unless the header of epoch, or a later one, is known within importTimeout.
func (l *Ledger) waitForHeader(ctx context.Context, epoch uint64) error {
	if l.getKnownEpoch() >= epoch {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	for l.getKnownEpoch() < epoch {
		if ctx.Err() != nil {
			return fmt.Errorf("epoch=%d: %w", epoch, catchup.ErrBehind)
		}
		if !l.waitForLedger(ctx, epoch, headerPollInterval) {
			l.pollPeers(ctx)
		}
	}
	return nil
}

// waitForLedger reports whether the ledger reaches epoch within timeout.
func (l *Ledger) waitForLedger(ctx context.Context, epoch uint64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return l.Ledger.WaitForEpoch(ctx, epoch) == nil
}

// isUnproven reports whether err is that of a lookup that a newer epoch's tree has not answered.
func isUnproven(err error) bool {
	return errors.Is(err, catchup.ErrNoPage) || errors.Is(err, catchup.ErrBehind)
}

// resolveNewest resolves reference in the newest known epoch, which the ledger may lack. A live path is never answered from an
// earlier one. A hash or a past epoch can only have been retired, so a server that may be cut off does not delay it for a page.
func (l *Ledger) resolveNewest(ctx context.Context, reference lookup.Reference, hasProof bool) resolution {
	newer := l.Catchup.NewerEpoch()
	local := l.resolveStored(reference)
	if newer == nil || newer.Epoch <= local.epoch {
		return local
	}
	tree, mayUseLocal := newer.Tree, local.err == nil && !isLivePath(reference)
	if mayUseLocal && !hasProof {
		tree = newer.FailFastTree
	}
	result := l.resolveAhead(ctx, newer, tree, reference)
	switch {
	case !isUnproven(result.err):
		return result
	case mayUseLocal && errors.Is(result.err, catchup.ErrNoPage) && l.Ledger.Current().Header.Epoch < newer.Epoch:
		return local // The server has been cut off since it saw the certificate, and reads need no quorum.
	case !l.waitForLedger(ctx, newer.Epoch, importTimeout):
		return result
	}
	return l.resolveStored(reference)
}

// resolveAhead resolves reference in tree, which is one of newer.
func (l *Ledger) resolveAhead(ctx context.Context, newer *catchup.NewerEpoch, tree manifest.Tree, reference lookup.Reference) resolution {
	result := resolution{epoch: newer.Epoch}
	if reference.Kind != lookup.ByPath {
		result.file, result.err = l.locateHash(ctx, newer, tree, reference)
	} else if result.err = checkNewerEpoch(l.Ledger.Current(), newer, reference.Epoch); result.err == nil {
		result.file, result.err = resolvePath(tree, manifest.FindRetiredPathInTree, newer.Epoch, reference.Path, reference.Epoch)
	}
	return result
}

// FindNewerEntry returns the version at record.Path as the newest certified epoch has it, if the ledger lacks that epoch.
// The manifest is ordered by path, so it does not show whether another path still has a retired object.
func (l *Ledger) FindNewerEntry(_ context.Context, record ledger.ObjectRecord) (manifest.Entry, bool) {
	newer := l.Catchup.NewerEpoch()
	if newer == nil {
		return manifest.Entry{}, false
	}
	entry, found, err := newer.Tree.Lookup(record.Path, cmp.Or(record.LookupEpoch(), l.Ledger.Current().Header.Epoch))
	return entry, err == nil && found && entry.Object.ID == record.Object.ID
}

// findReadableVersion returns a version of path that has digest and is not retired, or the zero file.
// It examines the newest maxSearchedVersionCount of those that were added up to epoch.
func findReadableVersion(tree manifest.Tree, digest protocol.Digest, path string, epoch uint64) (lookup.File, error) {
	for range maxSearchedVersionCount {
		entry, exists, err := tree.Lookup(path, epoch)
		if err != nil || !exists {
			return lookup.File{}, err
		}
		if !entry.IsRetired() && digest.Matches(entry) {
			return lookup.File{Path: path, Object: entry.Object, AddedEpoch: entry.AddedEpoch}, nil
		}
		epoch = entry.AddedEpoch - 1
	}
	return lookup.File{}, nil
}

// locateHash proves that a hash is readable in tree, at the ledger's version or at a path that a peer names. The
// manifest is ordered by path, so nothing proves the opposite: the error is then catchup.ErrBehind.
func (l *Ledger) locateHash(ctx context.Context, newer *catchup.NewerEpoch, tree manifest.Tree, reference lookup.Reference) (file lookup.File, err error) {
	digest := protocol.Digest{Hash: reference.Hash, IsSHA256: reference.Kind == lookup.BySHA256}
	record, exists, err := l.Ledger.LookupHash(digest.Hash, digest.IsSHA256)
	if exists && record.IsLive() {
		file, err = findReadableVersion(tree, digest, record.Path, cmp.Or(record.LookupEpoch(), l.Ledger.Current().Header.Epoch))
	}
	if file.Path != "" || err != nil {
		return file, err
	}
	isValid := func(path string) bool {
		file, _ = findReadableVersion(tree, digest, path, manifest.NewestEpoch) // After an error, another path may do.
		return file.Path != ""
	}
	newer.Locate(ctx, digest, isValid)
	if file.Path == "" {
		return file, fmt.Errorf("hash=%s in epoch=%d: %w", reference.Hash, newer.Epoch, catchup.ErrBehind)
	}
	return file, nil
}

// listChildren lists one batch, from the ledger if that has the epochs of query.
func (l *Ledger) listChildren(query lookup.ListQuery) ([]manifest.Child, error) {
	minEpoch := max(query.Epoch, query.MinManifestEpoch)
	if newer := l.Catchup.NewerEpoch(); newer != nil && l.Ledger.Current().Header.Epoch < minEpoch {
		if err := checkNewerEpoch(l.Ledger.Current(), newer, query.Epoch); err != nil {
			return nil, err
		}
		tree, hasEpoch := newer.Tree, query.Epoch <= l.Ledger.Current().Header.Epoch
		if hasEpoch { // The caller can list the ledger instead, and holds the slot of a queue meanwhile.
			tree = newer.FailFastTree
		}
		children, err := listBatch(tree, manifest.FindRetiredPathInTree, query)
		if hasEpoch && errors.Is(err, catchup.ErrNoPage) {
			err = fmt.Errorf("%w: %w", lookup.ErrUnknownRetirements, err)
		}
		if err == nil || l.Ledger.Current().Header.Epoch < minEpoch {
			return children, err
		}
	}
	state := l.Ledger.Current()
	if err := checkNotSkipped(state, query.Epoch); err != nil {
		return nil, err
	}
	return listBatch(state.Tree, l.Ledger.FindRetiredPath, query)
}

func listBatch(tree manifest.Tree, findRetiredPath retiredPathFinder, query lookup.ListQuery) (children []manifest.Child, err error) {
	if prefix := manifest.FormatPrefix(query.Directory); query.IsRecursive {
		after := manifest.Key{Path: prefix + query.AfterName, AddedEpoch: manifest.NewestEpoch}
		err = tree.ScanLive(prefix, after, query.Epoch, func(entry manifest.Entry) bool {
			children = append(children, manifest.Child{Name: entry.Path[len(prefix):], Entry: entry})
			return len(children) < query.BatchSize
		})
	} else {
		children, err = tree.List(query.Directory, query.AfterName, query.Epoch, query.BatchSize)
	}
	if err == nil && len(children) == 0 && query.AfterName == "" {
		err = checkNotRetired(tree, findRetiredPath, query.Directory, query.Epoch)
	}
	return children, err
}
