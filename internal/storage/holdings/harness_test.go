package holdings_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/receiver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// largeSize is above the size from which a tree is stored.
const largeSize = 200_000

// harness is one server's storage with a real ledger.
type harness struct {
	*holdings.Service
	*receiver.Receiver
	t        testing.TB
	archive  membershiptest.Archive
	ledger   *ledgertest.Ledger
	config   holdings.Config
	contents map[content.ID][]byte
	stop     func()
}

// newHarness does not start the service. Its policy has short intervals and 16 shards, and no
// background scrub within a test's lifetime.
func newHarness(t testing.TB, adjustments ...func(*membership.Policy)) *harness {
	policy := membership.DefaultPolicy().Accelerate(1000)
	policy.ShardBits, policy.RetentionPeriod, policy.UnavailableDelay = 4, 10_000*time.Hour, time.Hour
	policy.ValidEpochCount = 10 // It sets how long orphans are kept.
	for _, adjust := range adjustments {
		adjust(&policy)
	}
	archive := membershiptest.NewWithPolicy(1, 1, policy)
	h := &harness{t: t, archive: archive, ledger: ledgertest.Open(t, archive), contents: map[content.ID][]byte{}, stop: func() {}}
	h.config = holdings.Config{DataDirectory: t.TempDir(), ArchiveID: archive.ID, Server: archive.ServerKeys[0].Public(), Policy: policy, Ledger: h.ledger}
	t.Cleanup(func() { h.stop() })
	return h
}

// useMemoryDisk moves the data directory to an in-memory disk.
func (h *harness) useMemoryDisk(disk *objectstoretest.Disk) *objectstoretest.Disk {
	h.config.DataDirectory, h.config.FileSystem = objectstoretest.Directory, disk
	return disk
}

// open stops any running service and opens a new one, without running it.
func (h *harness) open() {
	h.t.Helper()
	h.stop()
	service, err := holdings.New(h.config)
	require.ErrorIs(h.t, err, nil)
	h.Service = service
	h.Receiver = receiver.New(receiver.Config{ArchiveID: h.config.ArchiveID, Key: h.archive.ServerKeys[0], Policy: h.config.Policy, Ledger: h.config.Ledger, Storage: service})
}

// start opens and runs a service, and assigns it every shard.
func (h *harness) start() *harness {
	h.t.Helper()
	h.open()
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	service := h.Service
	group.Go(func() { _ = service.Run(ctx) })
	h.stop = func() { cancel(); group.Wait() }
	h.SetAssignedShards(h.getAllShards())
	return h
}

func (h *harness) getAllShards() attestation.ShardSet {
	shards := make([]uint32, h.config.Policy.ShardCount())
	for index := range shards {
		shards[index] = uint32(index)
	}
	return attestation.NewShardSet(shards...)
}

func (h *harness) getShard(object content.Object) uint32 {
	return content.Shard(object.ID, h.config.Policy.ShardBits)
}

func (h *harness) formatPath(kind string, object content.Object) string {
	return filepath.Join(h.config.DataDirectory, kind, object.ID.String()[:2], object.ID.String())
}

func (h *harness) newObjects(count, size int) (objects []content.Object) {
	for range count {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8(signing.HashBytes("test", fmt.Append(nil, len(h.contents)))).Read(data)
		object := content.DescribeBytes(data)
		h.contents[object.ID], objects = data, append(objects, object)
	}
	return objects
}

// certify adds objects to the manifest, each at the path of its ID.
func (h *harness) certify(objects ...content.Object) {
	files := map[string][]byte{}
	for _, object := range objects {
		files[object.ID.String()] = h.contents[object.ID]
	}
	h.ledger.Publish(files)
}

// publish uploads and certifies new objects, and waits until they are claimed.
func (h *harness) publish(count, size int) []content.Object {
	h.t.Helper()
	objects := h.newObjects(count, size)
	h.upload(objects...)
	h.certify(objects...)
	h.waitForCoverage(true, objects...)
	return objects
}

func (h *harness) newOffer(objects ...content.Object) protocol.UploadOffer {
	return protocol.UploadOffer{Server: h.config.Server, LastValidEpoch: h.ledger.Current().Header.Epoch + 3, Objects: objects}
}

func (h *harness) encodeUpload(key signing.PrivateKey, offer protocol.UploadOffer, included ...uint32) []byte {
	body := protocol.EncodeUploadHeader(protocol.UploadHeader{Offer: signing.Sign(key, h.archive.ID, offer), Included: included})
	for _, index := range included {
		body = append(body, h.contents[offer.Objects[index].ID]...)
	}
	return body
}

func (h *harness) encodeFullUpload(objects ...content.Object) []byte {
	included := make([]uint32, len(objects))
	for index := range included {
		included[index] = uint32(index)
	}
	return h.encodeUpload(h.archive.PublisherKey, h.newOffer(objects...), included...)
}

func (h *harness) post(body []byte) (*httptest.ResponseRecorder, protocol.UploadResult) {
	response := httptest.NewRecorder()
	h.ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.UploadRoute, bytes.NewReader(body)))
	result, _ := signing.Decode[protocol.UploadResult](response.Body.Bytes()) // A refusal is text.
	return response, result
}

func (h *harness) upload(objects ...content.Object) {
	h.t.Helper()
	if response, result := h.post(h.encodeFullUpload(objects...)); result.Receipt == nil {
		h.t.Fatalf("upload: status=%d body=%q", response.Code, response.Body)
	}
}

func (h *harness) openContents(object content.Object) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(h.contents[object.ID])), nil
}

// repair does the repairer's work until objects are claimed, and returns what it fetched.
func (h *harness) repair(objects ...content.Object) []content.Object {
	h.t.Helper()
	fetched := map[content.Object]bool{}
	require.WaitUntil(h.t, waitTimeout, "the repair is complete", func() bool {
		for _, shard := range h.IncompleteShards() {
			missing, err := h.MissingObjects(shard, 1000)
			require.ErrorIs(h.t, errors.Join(err, h.Store(h.t.Context(), slices.Values(missing), h.openContents)), nil)
			for _, object := range missing {
				fetched[object] = true
			}
		}
		return h.countCovered(objects...) == len(objects)
	})
	return slices.Collect(maps.Keys(fetched))
}

func (h *harness) countCovered(objects ...content.Object) (count int) {
	inventory := h.Inventory()
	for _, object := range objects {
		if record, ok, _ := h.ledger.LookupID(object.ID); ok && inventory.Covers(object.ID, record.AddedEpoch, h.config.Policy.ShardBits) {
			count++
		}
	}
	return count
}

func (h *harness) waitForCoverage(isCovered bool, objects ...content.Object) {
	h.t.Helper()
	expected := map[bool]int{true: len(objects)}[isCovered]
	require.WaitUntil(h.t, waitTimeout, fmt.Sprintf("%d of %d objects are claimed", expected, len(objects)), func() bool { return h.countCovered(objects...) == expected })
}

func (h *harness) isStored(object content.Object) bool {
	reader, err := h.Open(object)
	return err == nil && reader.Close() == nil
}

const waitTimeout = 30 * time.Second
