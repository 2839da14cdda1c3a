package upload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const packetBytes = 1500

// bufferedMesh plays empty holders behind socket buffers and rate limits, in virtual time.
type bufferedMesh struct {
	archive     membershiptest.Archive
	bufferBytes int
	// getLimiter returns the limit on the bytes that a server reads.
	getLimiter func(serverIndex int) *rate.Limiter
	// isUplinkLimited means that the limits are the publisher's, and not the holders'.
	isUplinkLimited bool
	// readCounts holds an *atomic.Int64 for each upload ID.
	readCounts     sync.Map
	totalReadBytes atomic.Int64
}

func (m *bufferedMesh) RoundTrip(request *http.Request) (*http.Response, error) {
	defer func() { _ = request.Body.Close() }()
	serverIndex, _ := strconv.Atoi(request.URL.Host)
	limiter, readCount := m.getLimiter(serverIndex), new(atomic.Int64)
	isFromPeer := request.URL.Query().Has(peerParameter)
	if isFromPeer && m.isUplinkLimited {
		limiter = rate.NewLimiter(rate.Inf, 0)
	}
	m.readCounts.Store(request.URL.Query().Get(protocol.UploadIDParameter), readCount)
	header, err := protocol.ReadUploadHeader(request.Body)
	if err != nil {
		return nil, err
	}
	for writtenBytes := int64(len(protocol.EncodeUploadHeader(header))); readCount.Load() < request.ContentLength; {
		if freeBytes := int64(m.bufferBytes) - (writtenBytes - readCount.Load()); freeBytes >= int64(m.bufferBytes/2) {
			byteCount, _ := io.CopyN(io.Discard, request.Body, freeBytes) // The loop ends by ContentLength.
			writtenBytes += byteCount
		}
		if err := limiter.WaitN(request.Context(), packetBytes); err != nil {
			return nil, cmp.Or(context.Cause(request.Context()), err)
		}
		readCount.Add(packetBytes)
		if !isFromPeer {
			m.totalReadBytes.Add(packetBytes)
		}
	}
	offer, err := header.Verify(m.archive.ID)
	var result protocol.UploadResult
	if len(header.Included) > 0 {
		receipt := changeset.Receipt{LastValidEpoch: offer.LastValidEpoch, ObjectsHash: changeset.HashObjects(offer.Objects)}
		result.Receipt = new(signing.Sign(m.archive.ServerKeys[serverIndex], m.archive.ID, receipt).Signature)
	} else {
		for position := range offer.Objects {
			result.Missing = append(result.Missing, uint32(position))
		}
	}
	recorder := httptest.NewRecorder()
	_, writeErr := recorder.Write(signing.Encode(result))
	return recorder.Result(), errors.Join(err, writeErr)
}

func (m *bufferedMesh) newBatch(itemCount int, size int64) Batch {
	batch := (&linkMesh{archive: m.archive, getEpoch: func() uint64 { return 0 }}).newBatch(itemCount, size)
	batch = addRelays(batch, m)
	batch.FetchProgress = func(_ context.Context, _ *http.Client, _ download.Mirror, id string) (int64, error) {
		if readCount, isKnown := m.readCounts.Load(id); isKnown {
			return readCount.(*atomic.Int64).Load(), nil
		}
		return 0, nil
	}
	return batch
}

func acceptReceipts([]changeset.AttachedReceipt) error { return nil }

func TestHolderThatDrainsALargeBufferIsNotCancelled(t *testing.T) {
	testWithJobs(t, func(t *testing.T) {
		mesh := &bufferedMesh{archive: membershiptest.New(4, 4), bufferBytes: 8 << 20}
		mesh.getLimiter = func(int) *rate.Limiter { return rate.NewLimiter(50_000, packetBytes) }
		if err := mesh.newBatch(1, 7_000_000).Run(t.Context(), acceptReceipts); err != nil {
			t.Error(err)
		}
	})
}

func TestSlowUplinkSendsNoByteTwice(t *testing.T) {
	requireNoRepeatedBytes(t, 1000, 10_000, 7) // The publisher sends every copy of these.
	requireNoRepeatedBytes(t, 160, minRequestBytes, 1)
}

func requireNoRepeatedBytes(t *testing.T, itemCount int, size, copyCount int64) {
	const serverCount = 100
	largeArchive := membershiptest.New(serverCount, serverCount)
	for _, reportsProgress := range []bool{true, false} {
		testWithJobs(t, func(t *testing.T) {
			uplink := rate.NewLimiter(125_000, packetBytes)
			mesh := &bufferedMesh{archive: largeArchive, bufferBytes: 96 << 10, isUplinkLimited: true, getLimiter: func(int) *rate.Limiter { return uplink }}
			batch := mesh.newBatch(itemCount, size)
			if !reportsProgress {
				batch.FetchProgress = nil
			}
			err := batch.Run(t.Context(), acceptReceipts)
			if actual, limit := mesh.totalReadBytes.Load(), copyCount*int64(itemCount)*size*5/4; err != nil || actual > limit {
				t.Errorf("size=%d reportsProgress=%t: Run = %v after byteCount=%d, expected at most %d", size, reportsProgress, err, actual, limit)
			}
		})
	}
}

func TestPriorityFlowGetsASlowUplink(t *testing.T) {
	const changeBytes, bytesPerSecond = 2 << 20, 125_000
	testWithJobs(t, func(t *testing.T) {
		uplink := rate.NewLimiter(bytesPerSecond, packetBytes)
		mesh := &bufferedMesh{archive: archive, bufferBytes: 96 << 10, isUplinkLimited: true, getLimiter: func(int) *rate.Limiter { return uplink }}
		batch := mesh.newBatch(1, 4<<20)
		batch.Link = &Link{}
		uploaded := make(chan error)
		go func() { uploaded <- batch.Run(t.Context(), acceptReceipts) }()
		time.Sleep(10 * time.Second)
		startTime, flow := time.Now(), batch.Link.BeginPriorityFlow(changeBytes)
		for writtenBytes := int64(0); writtenBytes < changeBytes && uplink.WaitN(t.Context(), packetBytes) == nil; {
			writtenBytes += packetBytes
			flow.RecordWritten(writtenBytes)
		}
		flow.Finish(true)
		if elapsed, limit := time.Since(startTime), 2*time.Second*changeBytes/bytesPerSecond; elapsed > limit {
			t.Errorf("the priority flow took %v, expected at most %v", elapsed, limit)
		}
		if err := <-uploaded; err != nil {
			t.Error(err)
		}
	})
}

func TestSmallUploadsStayWithinTheDescriptorBudget(t *testing.T) {
	testWithJobs(t, func(t *testing.T) {
		var link Link
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		const maxExpectedCount = 2048
		admittedCount := 0
		for ; admittedCount <= maxExpectedCount; admittedCount++ {
			if _, err := link.beginFlow(ctx, 1); err != nil {
				break
			}
		}
		if admittedCount == 0 || admittedCount > maxExpectedCount {
			t.Fatalf("admittedCount=%d, expected 1 to %d", admittedCount, maxExpectedCount)
		}
		link.flows[0].Finish(true)
		if _, err := link.beginFlow(t.Context(), 1); err != nil {
			t.Errorf("beginFlow after another has finished: %v", err)
		}
	})
}

func TestOnlySlowRequestsExtendTheTimeoutOfASilentHolder(t *testing.T) {
	const size, holderCount, silence = 16 << 10, 7, 3 * time.Second
	for requestDuration, expectsExtension := range map[time.Duration]bool{100 * time.Millisecond: false, time.Second: true} {
		testWithJobs(t, func(t *testing.T) {
			var link Link
			startRequests := func() (flows []*Flow) {
				for range holderCount {
					flows = append(flows, link.BeginPriorityFlow(size))
					flows[len(flows)-1].RecordWritten(size)
				}
				return flows
			}
			startRequests() // These holders stay silent.
			startTime := time.Now()
			for time.Since(startTime) < silence {
				flows := startRequests()
				time.Sleep(requestDuration)
				for _, flow := range flows {
					flow.Finish(true)
				}
				time.Sleep(max(0, time.Second/2-requestDuration))
			}
			if actual := link.MeasureIdleTime(startTime); (actual < silence) != expectsExtension {
				t.Errorf("requestDuration=%v: idleTime=%v after silence=%v, expectsExtension=%t", requestDuration, actual, silence, expectsExtension)
			}
		})
	}
}
