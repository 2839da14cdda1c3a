package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// linkMesh plays holders that receive at fixed rates, in virtual time. A mirror's host name is its server index.
type linkMesh struct {
	archive membershiptest.Archive
	// getBytesPerSecond returns 0 for a paused server.
	getBytesPerSecond func(serverIndex int) int64
	getEpoch          func() uint64
	// hasObjects holds the server index and the objects hash of each complete upload.
	hasObjects sync.Map
}

func (m *linkMesh) RoundTrip(request *http.Request) (*http.Response, error) {
	defer func() { _ = request.Body.Close() }()
	serverIndex, _ := strconv.Atoi(request.URL.Host)
	bytesPerSecond := m.getBytesPerSecond(serverIndex)
	if bytesPerSecond == 0 {
		<-request.Context().Done()
	}
	header, _ := protocol.ReadUploadHeader(request.Body) // Verify reports an error.
	offer, err := header.Verify(m.archive.ID)
	recorder := httptest.NewRecorder()
	if offer.LastValidEpoch <= m.getEpoch() {
		recorder.WriteHeader(http.StatusConflict)
		return recorder.Result(), nil
	}
	for err == nil && request.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
		_, err = io.CopyN(io.Discard, request.Body, bytesPerSecond/100)
	}
	if !errors.Is(err, io.EOF) {
		return nil, cmp.Or(err, request.Context().Err())
	}
	receipt := changeset.Receipt{LastValidEpoch: offer.LastValidEpoch, ObjectsHash: changeset.HashObjects(offer.Objects)}
	key := fmt.Sprint(serverIndex, receipt.ObjectsHash)
	var result protocol.UploadResult
	if _, isStored := m.hasObjects.Load(key); isStored || len(header.Included) > 0 {
		m.hasObjects.Store(key, true)
		result.Receipt = new(signing.Sign(m.archive.ServerKeys[serverIndex], m.archive.ID, receipt).Signature)
	} else {
		for position := range offer.Objects {
			result.Missing = append(result.Missing, uint32(position))
		}
	}
	_, err = recorder.Write(signing.Encode(result))
	return recorder.Result(), err
}

// endlessReader returns any number of bytes, and does not set them.
type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func (m *linkMesh) newBatch(itemCount int, size int64) Batch {
	genesis := m.archive.Genesis
	refresh := func(context.Context) uint64 { return m.getEpoch() + genesis.Policy.ValidEpochCount }
	batch := Batch{
		ArchiveID: m.archive.ID, Key: m.archive.PublisherKey, Policy: genesis.Policy, Members: genesis.Members,
		LastValidEpoch: refresh(context.Background()), RefreshLastValidEpoch: refresh,
		Mirrors:  map[signing.PublicKey]download.Mirror{},
		ReadSpan: func(context.Context, download.Mirror, content.Object, content.Span) error { return nil },
	}
	for index, key := range m.archive.ServerKeys {
		batch.Mirrors[key.Public()] = download.Mirror{ID: key.Public(), URL: "http://" + strconv.Itoa(index)}
	}
	for index := range itemCount {
		object := content.DescribeBytes(fmt.Append(nil, index))
		object.Size = size
		batch.Items = append(batch.Items, Item{Name: "file", Object: object, Open: func() (io.ReadCloser, error) { return io.NopCloser(io.LimitReader(endlessReader{}, size)), nil }})
	}
	return addRelays(batch, m)
}

func TestSlowUploadEndsWithValidReceiptsWhileEpochsPassQuickly(t *testing.T) {
	testWithJobs(t, func(t *testing.T) {
		startTime := time.Now()
		mesh := &linkMesh{
			archive: archive, getBytesPerSecond: func(index int) int64 { return 100_000 + 10_000*int64(index) },
			getEpoch: func() uint64 { return uint64(23 * time.Since(startTime).Seconds()) },
		}
		err := mesh.newBatch(1, 20_000_000).Run(t.Context(), func(receipts []changeset.AttachedReceipt) error {
			isExpired := func(receipt changeset.AttachedReceipt) bool { return receipt.LastValidEpoch <= mesh.getEpoch() }
			if validCount := len(slices.DeleteFunc(receipts, isExpired)); validCount != 4 || mesh.getEpoch() < 2000 {
				return fmt.Errorf("validCount=%d in epoch=%d, expected 4 after epoch 2000", validCount, mesh.getEpoch())
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}

func TestSlowAndPausedHoldersDoNotSetThePaceOfABatch(t *testing.T) {
	const serverCount, itemCount, size, slowBytesPerSecond = 60, 512, 1 << 20, 50_000_000 / 8
	largeArchive := membershiptest.New(serverCount, serverCount)
	testWithJobs(t, func(t *testing.T) {
		factors := [...]int64{0, 1, 1, 1, 10, 10, 10, 10, 40, 40}
		mesh := &linkMesh{
			archive: largeArchive, getEpoch: func() uint64 { return 0 },
			getBytesPerSecond: func(index int) int64 { return slowBytesPerSecond * factors[index%len(factors)] },
		}
		startTime := time.Now()
		err := mesh.newBatch(itemCount, size).Run(t.Context(), func([]changeset.AttachedReceipt) error { return nil })
		elapsed, slowShareDuration := time.Since(startTime), time.Second*(7*itemCount*size/serverCount)/slowBytesPerSecond
		t.Logf("the batch took %v of virtual time", elapsed)
		if err != nil || elapsed > slowShareDuration/2 {
			t.Errorf("Run = %v after %v, expected less than half of a slow holder's %v", err, elapsed, slowShareDuration)
		}
	})
}
