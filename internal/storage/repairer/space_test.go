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

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func (f *fixture) deleteObjects(objects ...content.Object) {
	f.t.Helper()
	for _, object := range objects {
		if err := os.Remove(filepath.Join(f.dataDirectory, "objects", object.ID.String()[:2], object.ID.String())); err != nil {
			f.t.Fatal(err)
		}
	}
	if err := f.holdings.Scrub(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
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
	f.waitUntil("the shard is oversized", func() bool { return f.holdings.ShardFlags().Oversized.Contains(f.getShard(large)) })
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
