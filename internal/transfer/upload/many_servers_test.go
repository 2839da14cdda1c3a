package upload

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// distantMesh plays holders at round trips of 10, 90 and 200 ms that need time to sync an upload, in virtual time.
type distantMesh struct {
	archive membershiptest.Archive
	// getSyncDuration returns the time from the last byte of an upload to its answer. It is 0 for a paused server.
	getSyncDuration func(serverIndex int) time.Duration
	// readCounts holds the length of each body that has been read, by upload ID.
	readCounts                        sync.Map
	pushCount, pollCount, copiedCount atomic.Int64
}

func getTestRoundTrip(mirrorURL string) (serverIndex int, roundTrip time.Duration) {
	serverIndex, _ = strconv.Atoi(strings.TrimPrefix(mirrorURL, "http://"))
	return serverIndex, [...]time.Duration{10, 90, 200}[serverIndex%3] * time.Millisecond
}

func (m *distantMesh) RoundTrip(request *http.Request) (*http.Response, error) {
	defer func() { _ = request.Body.Close() }()
	ctx := request.Context()
	serverIndex, roundTrip := getTestRoundTrip(request.URL.Host)
	header, err := protocol.ReadUploadHeader(request.Body)
	_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, request.Body, make([]byte, socketBufferBytes)) // The socket buffer takes it.
	syncDuration := m.getSyncDuration(serverIndex)
	if m.pushCount.Add(1); syncDuration == 0 {
		<-ctx.Done()
	}
	if err := cmp.Or(err, wakeup.Sleep(ctx, setupRoundTripCount*roundTrip)); err != nil {
		return nil, err
	}
	m.readCounts.Store(request.URL.Query().Get(protocol.UploadIDParameter), request.ContentLength)
	offer, err := header.Offer.DecodeUnverified()
	if len(header.Included) == 0 {
		var result protocol.UploadResult
		for position := range offer.Objects {
			result.Missing = append(result.Missing, uint32(position))
		}
		return newResponse(result), err
	}
	m.copiedCount.Add(int64(len(header.Included)))
	receipt := signing.Sign(m.archive.ServerKeys[serverIndex], m.archive.ID, offer.DescribeReceipt())
	if err := cmp.Or(err, wakeup.Sleep(ctx, syncDuration)); err != nil {
		return nil, err
	}
	return newResponse(protocol.UploadResult{Receipt: &receipt.Signature}), nil
}

// newBatch returns itemCount files with a median of 1.5 KiB. One has largeSize, unless that is 0.
func (m *distantMesh) newBatch(link *Link, seed, itemCount int, largeSize int64) Batch {
	batch := (&linkMesh{archive: m.archive, getEpoch: func() uint64 { return 0 }}).newBatch(0, 0)
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	for index := range itemCount {
		object := content.DescribeBytes(fmt.Append(nil, seed, index))
		object.Size, largeSize = max(largeSize, 1+int64(1536*math.Exp(random.NormFloat64()))), 0
		batch.Items = append(batch.Items, Item{Object: object, Open: func() (io.ReadCloser, error) { return io.NopCloser(io.LimitReader(endlessReader{}, object.Size)), nil }})
	}
	batch.Link = link
	batch.ReadSpan = func(ctx context.Context, mirror download.Mirror, _ content.Object, _ content.Span) error {
		_, roundTrip := getTestRoundTrip(mirror.URL)
		return wakeup.Sleep(ctx, roundTrip)
	}
	batch.FetchProgress = func(ctx context.Context, _ *http.Client, mirror download.Mirror, id string) (int64, error) {
		serverIndex, roundTrip := getTestRoundTrip(mirror.URL)
		if m.pollCount.Add(1); m.getSyncDuration(serverIndex) == 0 {
			<-ctx.Done()
		}
		err := wakeup.Sleep(ctx, roundTrip)
		readCount, _ := m.readCounts.Load(id)
		byteCount, _ := readCount.(int64)
		return byteCount, err
	}
	return addRelays(batch, m)
}

func TestSlowHoldersAmongManyDoNotSetThePaceOfSmallFiles(t *testing.T) {
	const serverCount, itemCount = 120, 1000
	largeArchive := membershiptest.New(serverCount, serverCount)
	for name, test := range map[string]struct {
		syncDuration, slowestSyncDuration, limit time.Duration
		largeSize                                int64
	}{
		// With 8 requests at a time this takes 90 s.
		"every sync outlasts the rate period":     {syncDuration: 6 * time.Second, slowestSyncDuration: 6 * time.Second, limit: 40 * time.Second},
		"one slow holder beside a relayed object": {syncDuration: time.Second / 4, slowestSyncDuration: 15 * time.Second, limit: 5500 * time.Millisecond, largeSize: 4 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			testWithJobs(t, func(t *testing.T) {
				mesh := &distantMesh{archive: largeArchive, getSyncDuration: func(serverIndex int) time.Duration {
					if serverIndex == 0 {
						return test.slowestSyncDuration
					}
					return test.syncDuration
				}}
				startTime := time.Now()
				err := mesh.newBatch(&Link{}, 0, itemCount, test.largeSize).Run(t.Context(), func([]changeset.AttachedReceipt) error {
					if elapsed := time.Since(startTime); elapsed > test.limit {
						return fmt.Errorf("the quorum took %v, expected at most %v", elapsed, test.limit)
					}
					return nil
				})
				if actual := mesh.copiedCount.Load(); err != nil || actual > 7*itemCount {
					t.Errorf("Run = %v after copiedCount=%d, expected at most %d", err, actual, 7*itemCount)
				}
			})
		})
	}
}
