package gatewaytest

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// Catalog keeps a copy of the file list for each epoch.
type Catalog struct {
	mutex      sync.Mutex
	Epochs     []map[string]lookup.File
	Holders    []download.Mirror
	IsIsolated atomic.Bool
	HasStaged  atomic.Bool
	// OnConfirm, if not nil, runs in ConfirmEpoch.
	OnConfirm func()
}

// NewCatalog returns a Catalog with only the empty epoch 0.
func NewCatalog() *Catalog { return &Catalog{Epochs: []map[string]lookup.File{{}}} }

// Commit starts an epoch in which path has data, or is retired if data is nil.
func (c *Catalog) Commit(path string, data []byte) content.Object {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	files, object := maps.Clone(c.Epochs[len(c.Epochs)-1]), content.DescribeBytes(data)
	files[path] = lookup.File{Path: path, Object: object, AddedEpoch: uint64(len(c.Epochs)), ModifiedUnix: ModifiedUnix, AddedUnix: time.Now().Unix()}
	if data == nil {
		delete(files, path)
	}
	c.Epochs = append(c.Epochs, files)
	return object
}

// SetMirrors names the holders of every file.
func (c *Catalog) SetMirrors(servers ...*Server) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Holders = nil
	for _, server := range servers {
		c.Holders = append(c.Holders, server.Mirror)
	}
}

// IsStaged implements [lookup.Replica].
func (c *Catalog) IsStaged(content.ID) bool { return c.HasStaged.Load() }

// ResolveLocally implements [lookup.Replica].
func (c *Catalog) ResolveLocally(reference lookup.Reference) (lookup.File, uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	newest := uint64(len(c.Epochs) - 1)
	epoch := newest
	if reference.Kind == lookup.ByPath && reference.Epoch != lookup.LatestEpoch {
		epoch = reference.Epoch
		if epoch > newest {
			return lookup.File{}, newest, lookup.ErrNotFound
		}
	}
	for index, files := range slices.Backward(c.Epochs[:epoch+1]) {
		for path, file := range files {
			if reference.Kind == lookup.ByPath && strings.HasPrefix(path, reference.Path+"/") {
				return lookup.File{}, newest, lookup.ErrIsDirectory
			}
			if ![]bool{path == reference.Path, file.Object.ID == reference.Hash, file.Object.SHA256 == reference.Hash}[reference.Kind] {
				continue
			}
			if uint64(index) < epoch {
				return lookup.File{}, newest, lookup.ErrRetired
			}
			return file, newest, nil
		}
	}
	return lookup.File{}, newest, lookup.ErrNotFound
}

// Resolve implements [lookup.Replica].
func (c *Catalog) Resolve(_ context.Context, reference lookup.Reference) (lookup.File, error) {
	file, _, err := c.ResolveLocally(reference)
	file.IsUnconfirmed = err == nil && c.IsIsolated.Load()
	return file, err
}

// RefreshEpoch implements [lookup.Replica].
func (c *Catalog) RefreshEpoch(context.Context) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return uint64(len(c.Epochs) - 1), nil
}

// ConfirmEpoch implements [lookup.Replica].
func (c *Catalog) ConfirmEpoch(ctx context.Context, _ uint64) (uint64, bool, error) {
	if c.OnConfirm != nil {
		c.OnConfirm()
	}
	epoch, err := c.RefreshEpoch(ctx)
	return epoch, !c.IsIsolated.Load(), err
}

// List implements [lookup.Replica].
func (c *Catalog) List(_ context.Context, query lookup.ListQuery, visit func(lookup.ListEntry) error) error {
	c.mutex.Lock()
	files := c.Epochs[query.Epoch]
	c.mutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(files)) {
		name, isBelow := strings.CutPrefix("/"+path, strings.TrimSuffix("/"+query.Directory, "/")+"/")
		if !query.IsRecursive {
			name = strings.SplitAfter(name, "/")[0]
		}
		if !isBelow || name <= query.AfterName {
			continue
		}
		query.AfterName = name
		name, isDirectory := strings.CutSuffix(name, "/")
		if err := visit(lookup.ListEntry{Name: name, IsDirectory: isDirectory, File: files[path]}); err != nil {
			return err
		}
	}
	return nil
}

// Mirrors implements [lookup.Replica].
func (c *Catalog) Mirrors(context.Context, lookup.File) ([]download.Mirror, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.Holders), nil
}

// FindAddress implements [lookup.Replica].
func (*Catalog) FindAddress(context.Context) (string, error) { return Address, nil }

// DescribeLink implements [lookup.Replica].
func (*Catalog) DescribeLink() protocol.Link { return protocol.Link{} }

// ScanVersions implements [lookup.Replica].
func (c *Catalog) ScanVersions(_ context.Context, file lookup.File, afterEpoch uint64, visit func(lookup.File)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for epoch := afterEpoch + 1; epoch <= file.AddedEpoch; epoch++ {
		if version := c.Epochs[epoch][file.Path]; version.AddedEpoch == epoch {
			visit(version)
		}
	}
	return nil
}

// EditFile changes the newest version of path in place.
func (c *Catalog) EditFile(path string, edit func(*lookup.File)) lookup.File {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	files := c.Epochs[len(c.Epochs)-1]
	file := files[path]
	edit(&file)
	files[path] = file
	return file
}

// LaggingCatalog receives the epochs of newest only through RefreshEpoch.
type LaggingCatalog struct {
	*Catalog
	Newest *Catalog
}

// RefreshEpoch implements [lookup.Replica].
func (c LaggingCatalog) RefreshEpoch(ctx context.Context) (uint64, error) {
	c.Newest.mutex.Lock()
	epochs := slices.Clone(c.Newest.Epochs)
	c.Newest.mutex.Unlock()
	c.mutex.Lock()
	c.Epochs = epochs
	c.mutex.Unlock()
	return c.Catalog.RefreshEpoch(ctx)
}
