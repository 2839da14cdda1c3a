package widearea

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/volume"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// Parts of a data directory.
const (
	ledgerDirectory  = "ledger"
	objectsDirectory = "objects"
	treesDirectory   = "trees"
)

// populateServers gives each stopped local server the state that a publish of all files at
// publishTime would leave: a certified epoch 1, and the objects that placement assigns to it.
// Every machine computes the same epoch. Servers on one machine share their files by hard links.
func (m *Mesh) populateServers(ctx context.Context, options Options, publishTime time.Time) (err error) {
	state := m.network.State()
	if len(state.Select(isLocal)) == 0 {
		return nil
	}
	archive, err := trustfile.Load(state.ArchiveFile)
	if err != nil {
		return err
	}
	objects, err := m.Files.describeObjects(options.CatalogPath)
	if err != nil {
		return err
	}
	source := filepath.Join(m.network.Directory(), "populate")
	if err := os.Mkdir(source, 0o755); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(source)) }()
	if err := m.writeLedger(ctx, filepath.Join(source, ledgerDirectory), archive, objects, publishTime); err != nil {
		return fmt.Errorf("write the ledger: %w", err)
	}
	assigned := assignObjects(state, archive, objects)
	objectSource := cmp.Or(options.SharedObjectDirectory, filepath.Join(source, "store"))
	if err := m.writeObjects(objectSource, objects, slices.Compact(slices.Sorted(slices.Values(slices.Concat(assigned...))))); err != nil {
		return fmt.Errorf("write the objects: %w", err)
	}
	return runOnAllCores(func(worker, workerCount int) (err error) {
		for index := worker; index < len(state.Servers) && err == nil; index += workerCount {
			if server := state.Servers[index]; isLocal(server) {
				err = errors.Join(
					markVolume(server.DataDirectory, archive.ArchiveID),
					cloneLedger(source, server.DataDirectory),
					cloneObjects(objectSource, server.DataDirectory, objects, assigned[index]))
			}
		}
		return err
	})
}

// assignObjects returns, for each local server, the indexes of the objects that it holds.
func assignObjects(state testnet.State, archive trustfile.File, objects []content.Object) [][]int {
	policy := archive.Genesis.Policy
	table := placement.New(archive.Genesis.Members, policy.ShardBits)
	assigned := make([][]int, len(state.Servers))
	for index, object := range objects {
		for _, holder := range table.RankFirst(content.Shard(object.ID, policy.ShardBits), policy.HolderCount) {
			if !state.Servers[holder].Remote {
				assigned[holder] = append(assigned[holder], index)
			}
		}
	}
	return assigned
}

func (m *Mesh) writeLedger(ctx context.Context, directory string, archive trustfile.File, objects []content.Object, publishTime time.Time) error {
	entries := make([]manifest.Entry, len(objects))
	for index, file := range m.Files.listFiles() {
		entries[index] = manifest.Entry{Path: file.Path, AddedEpoch: 1, Object: objects[index], ModifiedUnix: publishTime.Unix()}
	}
	pages := manifest.PageSet{}
	delta, err := manifest.Tree{Source: pages}.Update(entries)
	if err != nil {
		return err
	}
	pages.Add(delta.NewPages...)
	store, err := ledger.Open(directory, archive.Genesis, ledger.Options{})
	if err != nil {
		return err
	}
	chain := certificate.Chain{Latest: certifyFirstEpoch(m.network.State(), archive, delta, publishTime)}
	err = store.Import(ctx, chain, archive.Genesis.Members, func(_ context.Context, hashes []signing.Hash) (found []*manifest.Page, _ error) {
		for _, hash := range hashes {
			found = append(found, pages[hash])
		}
		return found, nil
	}, func(context.Context, uint64, uint64) ([]signing.Hash, error) {
		return []signing.Hash{chain.Latest.Header.ParentHash}, nil
	})
	return errors.Join(err, store.Close())
}

func certifyFirstEpoch(state testnet.State, archive trustfile.File, delta manifest.Delta, publishTime time.Time) certificate.Certificate {
	parent := certificate.GenesisHeader(archive.Genesis)
	header := certificate.AddAncestry(parent, parent, certificate.Ancestors{}.ComputeChildRoot(parent), archive.Genesis.Members)
	header.ParentHash = parent.Hash()
	header.Epoch = 1
	header.UnixMilli = publishTime.UnixMilli()
	header.ManifestRoot = delta.Root
	header.ChangeSetHash = delta.Root // No server has the set, as after any import. It must differ from the empty one.
	header.FileCount, header.ByteCount = delta.Summary.FileCount, delta.Summary.ByteCount
	keys := membershiptest.Archive{ID: archive.ArchiveID}
	for _, server := range state.Select(func(server testnet.Server) bool { return server.Voter }) {
		keys.ServerKeys = append(keys.ServerKeys, state.Topology.DeriveKey(server.Name))
	}
	return certificatetest.Certify(keys, membership.GetVoterKeys(archive.Genesis.Members), header)
}

// writeObjects adds the missing objects at indexes to the store in directory, which other processes may share.
func (m *Mesh) writeObjects(directory string, objects []content.Object, indexes []int) (err error) {
	files := m.Files.listFiles()
	lock := flock.New(filepath.Clean(directory) + ".lock")
	if err := errors.Join(os.MkdirAll(directory, 0o755), lock.Lock()); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	// Machines that share the directory also share a host, and wait for the lock.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.NumCPU()))
	store, err := objectstore.Open(directory, objectstore.Options{})
	if err != nil {
		return err
	}
	return runOnAllCores(func(worker, workerCount int) error {
		batch := store.NewBatch()
		for position := worker; position < len(indexes); position += workerCount {
			if isStored, _ := store.Has(objects[indexes[position]]); isStored { // After an error, Add reports its own.
				continue
			}
			file := files[indexes[position]]
			if err := batch.Add(objects[indexes[position]], file.NewReader(0, file.Size)); err != nil {
				return fmt.Errorf("path=%s: %w", file.Path, err)
			}
		}
		return batch.Commit(nil)
	})
}

// markVolume makes an empty directory a data directory. A server refuses files in any other.
func markVolume(directory string, archiveID signing.Hash) error {
	opened, err := volume.Open(directory, archiveID)
	if err != nil {
		return err
	}
	return opened.Close()
}

func cloneLedger(source, target string) error {
	names, err := fs.Glob(os.DirFS(source), ledgerDirectory+"/*")
	for _, name := range names {
		isMutable := filepath.Ext(name) != ".sst" && filepath.Ext(name) != ".blob"
		if err := cloneFile(filepath.Join(source, name), filepath.Join(target, name), isMutable); err != nil {
			return err
		}
	}
	return err
}

func cloneObjects(source, target string, objects []content.Object, indexes []int) error {
	var names []string
	for _, index := range indexes {
		id := objects[index].ID.String()
		names = append(names, filepath.Join(objectsDirectory, id[:2], id))
		treeName := filepath.Join(treesDirectory, id[:2], id)
		if _, err := os.Stat(filepath.Join(source, treeName)); err == nil { // A small object has no tree file.
			names = append(names, treeName)
		}
	}
	for _, name := range names {
		if err := cloneFile(filepath.Join(source, name), filepath.Join(target, name), false); err != nil {
			return err
		}
	}
	return nil
}

func cloneFile(source, target string, isMutable bool) error {
	if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
		return err
	}
	if !isMutable {
		return os.Link(source, target)
	}
	data, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return os.WriteFile(target, data, 0o644)
}
