package repairer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/receiver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const testShardBits = 4

// failingNetwork reaches no peer.
type failingNetwork struct{}

func (failingNetwork) Call(context.Context, signing.PublicKey, string, []byte) ([]byte, error) {
	return nil, io.ErrClosedPipe
}

// fixture runs server 0 with a real ledger and real storage. Its peers exist only in the
// snapshot, where each is an audited holder of its own shards unless it has failed.
type fixture struct {
	*Service
	t             *testing.T
	archive       membershiptest.Archive
	table         *placement.Table
	ledger        *ledgertest.Ledger
	holdings      *holdings.Service
	receiver      *receiver.Receiver
	dataDirectory string

	mutex    sync.Mutex
	contents map[content.ID][]byte
	failed   map[int]bool
	// epochs holds the inventory epochs of the peers that lag.
	epochs map[int]uint64
	// lost holds the files that every peer lists as missing, in ascending order.
	lost []content.ID
	// arePeersAttesting gives every attestation the time of the snapshot, and the ledger's epoch.
	arePeersAttesting bool
	// beforeRead may fail or delay a read.
	beforeRead func(context.Context, download.Request) error
}

func newFixture(t *testing.T, operatorCount int) *fixture {
	return newFixtureWithQuota(t, operatorCount, 0)
}

func newFixtureWithQuota(t *testing.T, operatorCount int, quotaBytes int64) *fixture {
	policy := membership.DefaultPolicy().Accelerate(100)
	policy.ShardBits, policy.SurplusDelay, policy.RetractionDelay, policy.UnavailableDelay = testShardBits, 20*time.Millisecond, 50*time.Millisecond, time.Hour
	f := openFixture(t, membershiptest.NewWithPolicy(operatorCount, operatorCount, policy), 0, quotaBytes)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = f.holdings.Run(ctx) })
	running.Go(func() { _ = f.Run(ctx) })
	t.Cleanup(func() { cancel(); running.Wait() })
	return f
}

// openFixture returns a server whose background work does not run.
func openFixture(t *testing.T, archive membershiptest.Archive, serverIndex int, quotaBytes int64) *fixture {
	policy, key := archive.Genesis.Policy, archive.ServerKeys[serverIndex]
	f := &fixture{
		t: t, archive: archive, table: placement.New(archive.Genesis.Members, testShardBits), ledger: ledgertest.Open(t, archive),
		dataDirectory: t.TempDir(), contents: map[content.ID][]byte{}, failed: map[int]bool{}, epochs: map[int]uint64{},
	}
	storage, err := holdings.New(holdings.Config{
		DataDirectory: f.dataDirectory, ArchiveID: archive.ID, Server: key.Public(), Policy: policy, Ledger: f.ledger, QuotaBytes: quotaBytes,
	})
	require.NoError(t, err)
	f.holdings = storage
	f.receiver = receiver.New(receiver.Config{ArchiveID: archive.ID, Key: key, Policy: policy, Ledger: f.ledger, Storage: storage})
	f.Service, err = New(Config{
		Server: key.Public(), Policy: policy, Ledger: f.ledger, Holdings: f.holdings, Downloader: f, Snapshot: f.takeSnapshot,
		Network: failingNetwork{}, IsUploading: f.receiver.Offers.IsUploading,
		Locator: &catalog.Locator{Self: key.Public(), ShardBits: testShardBits, Snapshot: f.takeSnapshot},
	})
	require.NoError(t, err)
	return f
}

func (f *fixture) edit(modify func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	modify()
}

func (f *fixture) getRank(shard uint32, serverIndex int) int {
	return slices.Index(f.table.RankAll(shard), placement.ServerIndex(serverIndex))
}

func (f *fixture) takeSnapshot() *audit.Snapshot {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	members := f.archive.Genesis.Members
	var servers []*audit.ServerStatus
	for index, server := range members.Servers {
		inventory := attestation.Inventory{Epoch: cmp.Or(f.epochs[index], f.ledger.Current().Header.Epoch)}
		for shard := range uint32(1 << testShardBits) {
			if f.getRank(shard, index) < 7 {
				inventory.Shards = inventory.Shards.With(shard)
			}
		}
		if index == 0 {
			inventory = f.holdings.Inventory()
		}
		status := &audit.ServerStatus{Index: index, Key: server.Key, OperatorIndex: index, State: audit.Verified, PublicURL: "http://" + server.Name, Claimed: inventory, Audited: inventory}
		if index != 0 {
			status.Claimed.Missing, status.Audited.Missing = f.lost, f.lost
		} else {
			status.Draining = f.holdings.IsDraining()
		}
		if f.arePeersAttesting {
			status.AttestedAt, status.Epoch = time.Now(), f.ledger.Current().Header.Epoch
		}
		if f.failed[index] {
			status.State, status.UnverifiedSince, status.Audited = audit.Unverified, time.Now(), attestation.Inventory{}
		}
		servers = append(servers, status)
	}
	return audit.NewSnapshot(time.Now(), members, testShardBits, servers)
}

// Read implements [Downloader].
func (f *fixture) Read(ctx context.Context, request download.Request, output io.Writer) (download.Result, error) {
	f.mutex.Lock()
	data, beforeRead := f.contents[request.Object.ID], f.beforeRead
	f.mutex.Unlock()
	if request.Locator != nil {
		request.Mirrors = slices.Concat(request.Mirrors, request.Locator.ListServers(ctx, request.Object))
	}
	if len(request.Mirrors) == 0 || slices.ContainsFunc(request.Mirrors, func(mirror download.Mirror) bool { return mirror.ID == f.config.Server }) {
		f.t.Errorf("mirrors = %v, expected other servers", request.Mirrors)
	}
	if beforeRead != nil {
		if err := beforeRead(ctx, request); err != nil {
			return download.Result{}, err
		}
	}
	byteCount, err := output.Write(data)
	return download.Result{ByteCount: int64(byteCount)}, err
}

// IsDown implements [Downloader].
func (*fixture) IsDown(string) bool { return false }

// StartQueue implements [Downloader]. Read ignores the queue.
func (f *fixture) StartQueue(ctx context.Context, options download.QueueOptions) *download.Queue {
	return download.New(download.Options{}).StartQueue(ctx, options)
}

// describe gives the sources the extra files and count small ones, and returns them in that order.
func (f *fixture) describe(count int, extra ...[]byte) (objects []content.Object) {
	for index := range count {
		extra = append(extra, fmt.Appendf(nil, "file %d after epoch %d", index, f.ledger.Current().Header.Epoch))
	}
	for _, data := range extra {
		object, err := content.Describe(bytes.NewReader(data))
		require.NoError(f.t, err)
		objects = append(objects, object)
		f.edit(func() { f.contents[object.ID] = data })
	}
	return objects
}

// publish certifies the files of describe, without uploading them.
func (f *fixture) publish(count int, extra ...[]byte) []content.Object {
	objects, files := f.describe(count, extra...), map[string][]byte{}
	for index, object := range objects {
		f.edit(func() { files[fmt.Sprint(f.ledger.Current().Header.Epoch, "/", index)] = f.contents[object.ID] })
	}
	f.ledger.Publish(files)
	return objects
}

func (f *fixture) countStored(objects []content.Object) (count int) {
	for _, object := range objects {
		if reader, err := f.holdings.Open(object); err == nil {
			_ = reader.Close()
			count++
		}
	}
	return count
}

func (f *fixture) waitUntilStored(objects []content.Object) {
	f.t.Helper()
	require.WaitUntil(f.t, time.Minute, "the objects are stored and claimed", func() bool {
		inventory, epoch := f.holdings.Inventory(), f.ledger.Current().Header.Epoch
		return !slices.ContainsFunc(objects, func(object content.Object) bool { return !inventory.Covers(object.ID, epoch, testShardBits) })
	})
	if actual := f.countStored(objects); actual != len(objects) {
		f.t.Fatalf("%d of %d claimed objects are stored", actual, len(objects))
	}
}
