package repairer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func (f *fixture) deleteObjects(objects ...content.Object) {
	f.t.Helper()
	for _, object := range objects {
		require.NoError(f.t, os.Remove(filepath.Join(f.dataDirectory, "objects", object.ID.String()[:2], object.ID.String())))
	}
	require.NoError(f.t, f.holdings.Scrub(f.t.Context()))
}

func TestFullServerFetchesOnlyTheFilesThatItHasLost(t *testing.T) {
	t.Parallel()
	f := newFixtureWithQuota(t, 7, 206*objectstore.Footprint(1))
	objects := f.publish(190)
	f.waitUntilStored(objects)
	filler := f.describe(10)
	err := f.holdings.Store(t.Context(), slices.Values(filler), func(object content.Object) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(f.contents[object.ID])), nil
	})
	if err != nil || !f.holdings.IsFull() {
		t.Fatalf("err=%v isFull=%v, expected a full server", err, f.holdings.IsFull())
	}
	f.ledger.Advance()
	added := f.publish(3)
	f.deleteObjects(objects[0])
	f.waitUntilStored(objects)
	if actual := f.countStored(added); actual != 0 {
		t.Errorf("the full server stores %d new files, expected none", actual)
	}
}

func TestCursorStaysBelowAnOversizedFile(t *testing.T) {
	t.Parallel()
	f := newFixtureWithQuota(t, 7, 2<<20)
	large := f.publish(0, make([]byte, 3<<20))[0]
	require.WaitUntil(f.t, time.Minute, "the shard is oversized", func() bool { return f.holdings.ShardFlags().Oversized.Contains(f.getShard(large)) })
	var later []byte
	for index := uint64(0); later == nil; index++ {
		data := binary.BigEndian.AppendUint64(nil, index)
		if object := content.DescribeBytes(data); f.getShard(object) == f.getShard(large) && bytes.Compare(object.ID[:], large.ID[:]) > 0 {
			later = data
		}
	}
	f.edit(func() {
		f.beforeRead = func(context.Context, download.Request) error {
			for _, reported := range f.Repairs() {
				if reported.Cursor > binary.BigEndian.Uint64(large.ID[:]) {
					t.Errorf("cursor=%x is past the oversized file %s", reported.Cursor, large.ID)
				}
			}
			return nil
		}
	})
	f.waitUntilStored(f.publish(0, later))
}

func TestIntactFilesAreClaimedAfterManyAreLostEverywhere(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	objects := f.publish(400)
	f.waitUntilStored(objects)
	lost, intact := objects[:100], objects[100:]
	f.edit(func() {
		for _, object := range lost {
			f.lost = append(f.lost, object.ID)
		}
		f.lost = attestation.SortIDs(f.lost)
		f.beforeRead = func(context.Context, download.Request) error { return errors.New("no holder has the file") }
	})
	f.deleteObjects(lost...)
	f.waitUntilStored(intact)
}

func TestFullServerRepairsASmallFileBesideOneThatDoesNotFit(t *testing.T) {
	t.Parallel()
	f := newFixtureWithQuota(t, 4, 206*objectstore.Footprint(1))
	f.waitUntilStored(f.publish(190))
	err := f.holdings.Store(t.Context(), slices.Values(f.describe(10)), func(object content.Object) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(f.contents[object.ID])), nil
	})
	if err != nil || !f.holdings.IsFull() {
		t.Fatalf("err=%v isFull=%v, expected a full server", err, f.holdings.IsFull())
	}
	large := make([]byte, 1<<20)
	var small []byte
	for index := uint64(0); small == nil || f.getShard(content.DescribeBytes(small)) != f.getShard(content.DescribeBytes(large)); index++ {
		small = binary.BigEndian.AppendUint64(nil, index)
	}
	f.waitUntilStored(f.publish(0, small, large)[:1])
}

// deficitHoldings has 1 MB available and a surplus copy of shard 1. It lacks missingBytes of shard 0, in which a file is oversized.
type deficitHoldings struct {
	Holdings
	claimed      attestation.ShardSet
	missingBytes int64
}

func (h deficitHoldings) GetRepairBytes() int64         { return 1 << 20 }
func (h deficitHoldings) SurplusShards() []uint32       { return []uint32{1} }
func (h deficitHoldings) HasSkippedObjects(uint32) bool { return true }
func (h deficitHoldings) MeasureMissing(uint32) int64   { return h.missingBytes }
func (h deficitHoldings) Inventory() attestation.Inventory {
	return attestation.Inventory{Shards: h.claimed}
}

// uniformLedger has one file of 4 MiB in each shard.
type uniformLedger struct{ Ledger }

func (uniformLedger) ShardSummary(uint32) ledger.ShardSummary {
	return ledger.ShardSummary{FileCount: 1, ByteCount: 4 << 20}
}

func TestSurplusIsDisplacedForAnOversizedFileOnlyIfItThenFits(t *testing.T) {
	required := attestation.NewShardSet(0)
	for name, test := range map[string]struct {
		holdings       deficitHoldings
		isDisplaceable bool
		hasDeficit     bool
	}{
		"unclaimed shard":   {deficitHoldings{}, true, true},
		"claimed shard":     {deficitHoldings{claimed: required, missingBytes: 2 << 20}, true, true},
		"too large even so": {deficitHoldings{claimed: required, missingBytes: 6 << 20}, true, false},
		"surplus is needed": {deficitHoldings{}, false, false},
	} {
		s := &Service{config: Config{Holdings: test.holdings, Ledger: uniformLedger{}}}
		s.latestPlan.Store(&repair.Plan{Required: required, Emergencies: map[uint32]repair.Emergency{0: {HolderCount: 3}}})
		if actual := s.measureDeficit(func(uint32) bool { return test.isDisplaceable }); (actual > 0) != test.hasDeficit {
			t.Errorf("%s: deficitBytes=%d", name, actual)
		}
	}
}

func TestDrainingServerFetchesOnlyTheFilesThatItHasLost(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	lost := f.publishInShard(0, 100)
	f.waitUntilStored(lost)
	require.NoError(t, f.holdings.SetDraining(true))
	added := f.publishInShard(0, 200)
	f.deleteObjects(lost[0])
	require.WaitUntil(f.t, time.Minute, "the lost file is stored", func() bool { return f.countStored(lost) == 1 })
	if actual := f.countStored(added); actual != 0 {
		t.Errorf("the draining server stores %d new files, expected none", actual)
	}
}

// The losses exceed what an inventory lists, so the server retracts their shards.
func TestDrainingServerFetchesEveryQuarantinedFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 7)
	objects := f.publish(100)
	f.waitUntilStored(objects)
	f.edit(func() {
		f.beforeRead = func(context.Context, download.Request) error { return download.ErrUnavailable }
	})
	err := errors.Join(f.holdings.SetDraining(true), f.zeroObjects(objects))
	require.WaitUntil(f.t, time.Minute, "no shard is assigned", func() bool { return len(f.holdings.SurplusShards()) > 0 })
	require.NoError(t, errors.Join(err, f.holdings.Scrub(t.Context())))
	f.edit(func() { f.beforeRead = nil })
	require.WaitUntil(f.t, time.Minute, "the files are stored", func() bool { return f.countStored(objects) == len(objects) })
}

func (f *fixture) zeroObjects(objects []content.Object) (err error) {
	for _, object := range objects {
		name := object.ID.String()
		err = errors.Join(err, os.WriteFile(filepath.Join(f.dataDirectory, "objects", name[:2], name), make([]byte, object.Size), 0o600))
	}
	return err
}

// The quota leaves 2 blocks, and the losses exceed what an inventory lists.
func TestFullServerFetchesEveryQuarantinedFile(t *testing.T) {
	t.Parallel()
	const fileCount = 100
	f := newFixtureWithQuota(t, 7, (fileCount+2)*objectstore.Footprint(0))
	objects := f.publish(fileCount)
	open := func(object content.Object) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(f.contents[object.ID])), nil
	}
	require.WaitUntil(f.t, time.Minute, "the files are stored", func() bool {
		_ = f.holdings.Store(t.Context(), slices.Values(slices.DeleteFunc(slices.Clone(objects), func(object content.Object) bool {
			return f.countStored([]content.Object{object}) == 1
		})), open) // A concurrent repair may have reserved the space.
		return f.countStored(objects) == fileCount
	})
	f.waitUntilStored(objects)
	require.WaitUntil(f.t, time.Minute, "the server is full", f.holdings.IsFull)
	f.edit(func() {
		f.beforeRead = func(context.Context, download.Request) error { return download.ErrUnavailable }
	})
	require.NoError(t, errors.Join(f.zeroObjects(objects), f.holdings.Scrub(t.Context())))
	f.edit(func() { f.beforeRead = nil })
	require.WaitUntil(f.t, time.Minute, "the files are stored again", func() bool { return f.countStored(objects) == fileCount })
}

// adoptingHoldings is in its first walk, and claims nothing.
type adoptingHoldings struct{ simulatedHoldings }

func (*adoptingHoldings) IsAdopting() bool              { return true }
func (*adoptingHoldings) IsFull() bool                  { return false }
func (*adoptingHoldings) IncompleteShards() []uint32    { return nil }
func (*adoptingHoldings) ListLostObjects() []content.ID { return nil }

func TestAdopterFetchesOnlyRequiredShardsDuringItsFirstWalk(t *testing.T) {
	s := &Service{config: Config{Holdings: &adoptingHoldings{}}}
	actual, _ := s.listIncomplete(repair.Plan{
		Required: attestation.NewShardSet(1), Emergencies: map[uint32]repair.Emergency{0: {HolderCount: 4}, 1: {HolderCount: 3}},
	})
	if expected := []uint32{1}; !slices.Equal(actual, expected) {
		t.Errorf("shards=%v, expected %v", actual, expected)
	}
}
