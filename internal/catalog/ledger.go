package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// listBatchSize is the number of children read from the manifest at one time.
const listBatchSize = 1024

var errNotReady = errors.New("this server is still fetching the newest epoch")

// Catchup finds newer epochs. catchup.Service implements it.
type Catchup interface {
	Ready() <-chan struct{}
	// Refresh returns within a bounded time, with or without a newer epoch.
	Refresh(ctx context.Context) error
}

// Ledger is the gateway.Replica of a server. All exported fields are required.
type Ledger struct {
	Ledger  *ledger.Ledger
	Catchup Catchup
	// FindMirrors returns the servers that may hold a live object.
	FindMirrors func(id content.ID, addedEpoch uint64) []protocol.Mirror

	resolutions resolutionCache
	pauses      pauseDetector
}

func (l *Ledger) checkReady() error {
	select {
	case <-l.Catchup.Ready():
		return nil
	default:
		return errNotReady
	}
}

// refresh fails if the local epoch is known to be old, or if the search for a newer one
// was interrupted. Reads need no quorum, so they continue on an isolated server.
func (l *Ledger) refresh(ctx context.Context) error {
	if err := l.Catchup.Refresh(ctx); !errors.Is(err, catchup.ErrNoPeer) {
		return err
	}
	return nil
}

// Resolve implements gateway.Catalog. A retired path may have been published
// again, so that answer waits for a refresh too.
func (l *Ledger) Resolve(ctx context.Context, reference gateway.Reference) (gateway.File, error) {
	file, _, err := l.ResolveLocally(reference)
	if errors.Is(err, gateway.ErrNotFound) || errors.Is(err, gateway.ErrRetired) {
		if err := l.refresh(ctx); err != nil {
			return file, err
		}
		file, _, err = l.ResolveLocally(reference)
	}
	return file, err
}

// ResolveLocally implements gateway.Replica.
func (l *Ledger) ResolveLocally(reference gateway.Reference) (file gateway.File, epoch uint64, err error) {
	if err := l.checkReady(); err != nil {
		return file, 0, err
	}
	if err := l.pauses.refreshAfterPause(func() error { return l.refresh(context.Background()) }); err != nil {
		return file, 0, err
	}
	state := l.Ledger.Current()
	if file, ok := l.resolutions.lookup(state, reference); ok {
		return file, state.Header.Epoch, nil
	}
	reference.Path = strings.Clone(reference.Path) // It may be part of a larger request.
	if reference.Kind == gateway.ByPath {
		file, err = resolvePath(state, reference.Path, reference.Epoch)
	} else {
		file, err = l.resolveHash(reference)
	}
	if err == nil {
		l.resolutions.store(state.Header.Epoch, reference, file)
	}
	return file, state.Header.Epoch, err
}

func resolvePath(state *ledger.State, path string, epoch uint64) (gateway.File, error) {
	if epoch == gateway.LatestEpoch {
		epoch = state.Header.Epoch
	} else if epoch > state.Header.Epoch {
		return gateway.File{}, fmt.Errorf("epoch=%d: %w: the newest is %d", epoch, gateway.ErrNotFound, state.Header.Epoch)
	}
	if err := manifest.ValidatePath(path); err != nil {
		return gateway.File{}, fmt.Errorf("%w: %w", gateway.ErrNotFound, err)
	}
	entry, exists, err := state.Tree.Lookup(path, epoch)
	if err != nil {
		return gateway.File{}, err
	}
	if exists && entry.IsLive() {
		return gateway.File{Path: path, Object: entry.Object, AddedEpoch: entry.AddedEpoch, ModifiedUnix: entry.ModifiedUnix}, nil
	}
	isDirectory, err := state.Tree.IsDirectory(path, epoch)
	switch {
	case err != nil:
	case isDirectory:
		err = fmt.Errorf("path=%q %w", path, gateway.ErrIsDirectory)
	case exists:
		err = fmt.Errorf("path=%q was %w in epoch=%d: reason=%q, blake3:%s", path, gateway.ErrRetired, entry.RetiredEpoch, entry.Reason, entry.Object.ID)
	default:
		err = fmt.Errorf("path=%q: %w in epoch=%d", path, gateway.ErrNotFound, epoch)
	}
	return gateway.File{}, err
}

func (l *Ledger) resolveHash(reference gateway.Reference) (gateway.File, error) {
	lookup := l.Ledger.LookupID
	if reference.Kind == gateway.BySHA256 {
		lookup = l.Ledger.LookupSHA256
	}
	record, exists, err := lookup(reference.Hash)
	switch {
	case err != nil:
		return gateway.File{}, err
	case !exists:
		return gateway.File{}, fmt.Errorf("hash=%s: %w", reference.Hash, gateway.ErrNotFound)
	case !record.IsLive():
		return gateway.File{}, fmt.Errorf("hash=%s was %w in epoch=%d", reference.Hash, gateway.ErrRetired, record.RetiredEpoch)
	}
	return gateway.File{Path: record.Path, Object: record.Object, AddedEpoch: record.AddedEpoch}, nil
}

// RefreshEpoch implements gateway.Catalog.
func (l *Ledger) RefreshEpoch(ctx context.Context) (uint64, error) {
	if err := l.checkReady(); err != nil {
		return 0, err
	}
	if err := l.refresh(ctx); err != nil {
		return 0, err
	}
	return l.Ledger.Current().Header.Epoch, nil
}

// List implements gateway.Catalog. Each batch uses the newest tree, which answers
// for every past epoch, so a slow reader does not outlast the pages of an old root.
func (l *Ledger) List(ctx context.Context, directory string, epoch uint64, visit func(gateway.ListEntry) error) error {
	if directory != "" && manifest.ValidatePath(directory) != nil {
		return nil
	}
	for after := ""; ctx.Err() == nil; {
		children, err := l.Ledger.Tree().List(directory, after, epoch, listBatchSize)
		if err != nil {
			return err
		}
		for _, child := range children {
			name, isDirectory := strings.CutSuffix(child.Name, "/")
			entry := gateway.ListEntry{Name: name, IsDirectory: isDirectory, Size: child.Entry.Object.Size, ModifiedUnix: child.Entry.ModifiedUnix}
			if err := visit(entry); err != nil {
				return err
			}
			after = child.Name
		}
		if len(children) < listBatchSize {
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

// Mirrors implements gateway.Catalog.
func (l *Ledger) Mirrors(_ context.Context, file gateway.File) ([]download.Mirror, error) {
	// The object may be older than this path, and audited since then.
	record, _, err := l.Ledger.LookupID(file.Object.ID)
	if err != nil {
		return nil, err
	}
	found := l.FindMirrors(file.Object.ID, record.AddedEpoch)
	mirrors := make([]download.Mirror, len(found))
	for index, mirror := range found {
		mirrors[index] = download.Mirror{ID: mirror.ID, Operator: mirror.Operator, URL: mirror.URL, Verified: mirror.Verified}
	}
	return mirrors, nil
}
