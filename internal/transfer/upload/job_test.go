package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// peerParameter marks the request with which relayingMesh delivers the bytes of a job.
const peerParameter = "peer"

const fakeJobTimeout = 10 * time.Minute

// relayingMesh adds jobs to holders that only take pushes. A job receives each object once a source has signed for it.
type relayingMesh struct {
	batch   Batch
	holders http.RoundTripper
	// isWithholding, if not nil, says which servers pass nothing on.
	isWithholding func(serverIndex uint32) bool
	pushedBytes   atomic.Int64
	// copies has a storedCopy for each receipted object, and jobs a *fakeJob for each ID, and for each server and list.
	copies, jobs sync.Map
}

type storedCopy struct {
	serverIndex uint32
	id          content.ID
}

type fakeJob struct {
	receivedBytes atomic.Int64
	ctx           context.Context
	cancel        context.CancelFunc
	done          chan struct{}
	response      *http.Response
	err           error
}

// jobReader delivers zeros for one object of a job, once isAvailable.
type jobReader struct {
	job         *fakeJob
	isAvailable func() bool
}

func (r jobReader) Read(buffer []byte) (int, error) {
	for !r.isAvailable() && r.job.ctx.Err() == nil {
		_ = wakeup.Sleep(r.job.ctx, 50*time.Millisecond) // The check below reports its error.
	}
	if err := r.job.ctx.Err(); err != nil {
		return 0, err
	}
	clear(buffer)
	r.job.receivedBytes.Add(int64(len(buffer)))
	return len(buffer), nil
}

// testWithJobs runs test in virtual time, and then lets the jobs end that have outlasted their batches.
func testWithJobs(t *testing.T, test func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(2 * fakeJobTimeout)
		test(t)
	})
}

// addRelays wraps the transport of batch.
func addRelays(batch Batch, holders http.RoundTripper) Batch {
	batch.HTTPClient = &http.Client{Transport: &relayingMesh{batch: batch, holders: holders}}
	if batch.FetchProgress == nil {
		batch.FetchProgress = func(context.Context, *http.Client, download.Mirror, string) (int64, error) {
			return 0, errors.New("no answer")
		}
	}
	return batch
}

func getRelays(batch Batch) *relayingMesh { return batch.HTTPClient.Transport.(*relayingMesh) }

func newResponse(result protocol.UploadResult) *http.Response {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(signing.Encode(result)))}
}

func (m *relayingMesh) RoundTrip(request *http.Request) (*http.Response, error) {
	if query := request.URL.Query(); query.Has(protocol.JobParameter) {
		value, _ := m.jobs.Load(query.Get(protocol.JobParameter))
		job := value.(*fakeJob)
		if query.Has(protocol.CancelParameter) {
			job.cancel()
		}
		select {
		case <-job.done:
			return job.response, job.err
		case <-time.After(500 * time.Millisecond):
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
		return newResponse(protocol.UploadResult{ReceivedBytes: new(job.receivedBytes.Load())}), nil
	}
	body := request.Body
	defer func() { _ = body.Close() }()
	header, err := protocol.ReadUploadHeader(body)
	if err != nil {
		return nil, err
	}
	offer, _ := header.Offer.DecodeUnverified()
	listKey := fmt.Sprint(offer.Server, changeset.HashObjects(offer.Objects))
	if earlier, isKnown := m.jobs.Load(listKey); isKnown {
		earlier.(*fakeJob).cancel()
	}
	if len(header.Included) > 0 {
		defer func() { m.pushedBytes.Add(body.(*bodyReader).writtenBytes) }()
	}
	response, err := m.forward(request.Clone(request.Context()), header, body)
	if err != nil || response.StatusCode != http.StatusOK || len(offer.Sources) == 0 {
		return response, err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), fakeJobTimeout)
	job := &fakeJob{ctx: ctx, cancel: cancel, done: make(chan struct{})}
	m.jobs.Store(request.URL.Query().Get(protocol.UploadIDParameter), job)
	m.jobs.Store(listKey, job)
	go m.runJob(ctx, job, request.URL.Host, offer)
	return newResponse(protocol.UploadResult{ReceivedBytes: new(int64)}), nil
}

// forward passes a request to the holders, and records the copies of a receipt.
func (m *relayingMesh) forward(request *http.Request, header protocol.UploadHeader, body io.Reader) (*http.Response, error) {
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(protocol.EncodeUploadHeader(header)), body))
	response, err := m.holders.RoundTrip(request)
	if offer, _ := header.Offer.DecodeUnverified(); err == nil && response.StatusCode == http.StatusOK && len(header.Included) > 0 {
		serverIndex, _ := m.batch.Members.FindServer(offer.Server)
		for _, object := range offer.Objects {
			m.copies.Store(storedCopy{uint32(serverIndex), object.ID}, true)
		}
	}
	return response, err
}

func (m *relayingMesh) runJob(ctx context.Context, job *fakeJob, host string, offer protocol.UploadOffer) {
	defer close(job.done)
	defer job.cancel()
	var header protocol.UploadHeader
	var byteCount int64
	var readers []io.Reader
	for index, object := range offer.Objects {
		hasObject := func(source uint32) bool {
			_, isStored := m.copies.Load(storedCopy{source, object.ID})
			return isStored && (m.isWithholding == nil || !m.isWithholding(source))
		}
		sources := offer.Sources[index]
		readers = append(readers, io.LimitReader(jobReader{job, func() bool { return slices.ContainsFunc(sources, hasObject) }}, object.Size))
		header.Included, byteCount = append(header.Included, uint32(index)), byteCount+object.Size
	}
	offer.Sources = nil
	header.Offer = signing.Sign(m.batch.Key, m.batch.ArchiveID, offer)
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "http://"+host+"?"+peerParameter, nil)
	request.ContentLength = int64(len(protocol.EncodeUploadHeader(header))) + byteCount
	job.response, job.err = m.forward(request, header, io.MultiReader(readers...)) //nolint:bodyclose // The publisher closes it.
	if ctx.Err() != nil {
		job.response, job.err = newResponse(protocol.UploadResult{Missing: header.Included}), nil //nolint:bodyclose // As above.
	}
}

func TestPublisherSendsEachByteOnceUnlessHoldersWithholdIt(t *testing.T) {
	for name, test := range map[string]struct {
		operatorCount int
		behaviors     []behavior
		// withholdingCount ranks pass nothing on.
		withholdingCount  int
		expectedCopyCount int64
	}{
		"honest":                        {12, nil, 0, 1},
		"the first choices are faulty":  {12, []behavior{paused, offline, full, draining}, 0, 1},
		"the feeder stores nothing":     {12, []behavior{storesNothing}, 1, 2},
		"the feeder withholds":          {12, nil, 1, 2},
		"the feeder of three withholds": {3, nil, 1, 2},
		"no holder reaches another":     {4, nil, 4, 3},
		"one operator":                  {1, nil, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			testWithJobs(t, func(t *testing.T) {
				mesh := newMeshOf(test.operatorCount, test.behaviors)
				batch := mesh.newBatch(make([]byte, relayedSize))
				getRelays(batch).isWithholding = func(server uint32) bool { return mesh.findRank(server) < test.withholdingCount }
				startTime := time.Now()
				err := batch.Run(t.Context(), acceptReceipts)
				if actual := getRelays(batch).pushedBytes.Load() / relayedSize; err != nil || actual != test.expectedCopyCount || time.Since(startTime) > time.Minute {
					t.Errorf("Run = %v after copyCount=%d and %v, expected %d copies within a minute", err, actual, time.Since(startTime), test.expectedCopyCount)
				}
			})
		})
	}
}

func TestEveryRankedHolderStoresABatchAfterItsPublisherHasReturned(t *testing.T) {
	testWithJobs(t, func(t *testing.T) {
		const slowIndex, size = 6, 64 << 20
		mesh := &linkMesh{archive: membershiptest.New(7, 7), getEpoch: func() uint64 { return 0 }}
		batch := mesh.newBatch(1, size)
		slowServer := placement.New(batch.Members, batch.Policy.ShardBits).RankAll(content.Shard(batch.Items[0].Object.ID, batch.Policy.ShardBits))[slowIndex]
		mesh.getBytesPerSecond = func(index int) int64 {
			if index == int(slowServer) {
				return size / 20
			}
			return size
		}
		countCopies := func() (copyCount int) {
			for range getRelays(batch).copies.Range {
				copyCount++
			}
			return copyCount
		}
		if err := batch.Run(t.Context(), acceptReceipts); err != nil || countCopies() == 7 {
			t.Fatalf("Run = %v with copyCount=%d, expected nil before the slow holder's copy", err, countCopies())
		}
		time.Sleep(time.Minute)
		if actual, pushedBytes := countCopies(), getRelays(batch).pushedBytes.Load(); actual != 7 || pushedBytes > size+size/100 {
			t.Errorf("copyCount=%d after pushedBytes=%d, expected 7 after one push", actual, pushedBytes)
		}
	})
}

func TestEquallyBusyHoldersGetNoFurtherCopies(t *testing.T) {
	testWithJobs(t, func(t *testing.T) {
		const itemCount, commitDuration = 200, 4 * time.Second
		mesh := &linkMesh{archive: membershiptest.New(14, 14), getEpoch: func() uint64 { return 0 }, getBytesPerSecond: func(int) int64 { return 1 << 30 }}
		batch := addRelays(mesh.newBatch(itemCount, minRequestBytes), roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Query().Has(peerParameter) {
				defer time.Sleep(commitDuration)
			}
			return mesh.RoundTrip(request)
		}))
		err, copyCount := batch.Run(t.Context(), acceptReceipts), 0
		time.Sleep(time.Minute)
		for range getRelays(batch).copies.Range {
			copyCount++
		}
		if err != nil || copyCount != 7*itemCount {
			t.Errorf("Run = %v with copyCount=%d, expected %d", err, copyCount, 7*itemCount)
		}
	})
}

func TestHolderThatOnlyClaimsProgressCannotHangAnUpload(t *testing.T) {
	testWithJobs(t, func(t *testing.T) {
		batch, claimedBytes := newMeshOf(2, nil).newBatch(make([]byte, relayedSize)), int64(0)
		honest := getRelays(batch)
		batch.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Host == "0" {
				return honest.RoundTrip(request)
			}
			claimedBytes += progressQuantum
			return newResponse(protocol.UploadResult{ReceivedBytes: &claimedBytes, IsDiskBusy: true}), nil
		})}
		startTime := time.Now()
		if err := batch.Run(t.Context(), acceptReceipts); !errors.Is(err, ErrTooFewReceipts) || time.Since(startTime) > 2*time.Minute {
			t.Errorf("Run = %v after %v, expected ErrTooFewReceipts within 2 minutes", err, time.Since(startTime))
		}
	})
}

func TestWaitingForJobsDoesNotLowerTheRateThatTheyNeed(t *testing.T) {
	const bytesPerSecond = 10_000
	testWithJobs(t, func(t *testing.T) {
		batch, startTime := newMeshOf(3, nil).newBatch(make([]byte, relayedSize)), time.Now()
		relays := getRelays(batch)
		relays.isWithholding = func(uint32) bool { return true }
		batch.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
			if job, isJob := relays.jobs.Load(request.URL.Query().Get(protocol.JobParameter)); isJob {
				job.(*fakeJob).receivedBytes.Store(int64(time.Since(startTime).Seconds() * bytesPerSecond))
			}
			return relays.RoundTrip(request)
		})}
		if err := batch.Run(t.Context(), acceptReceipts); err != nil || time.Since(startTime) > time.Minute {
			t.Errorf("Run = %v after %v, expected success within a minute", err, time.Since(startTime))
		}
	})
}

// roundTripFunc implements [http.RoundTripper].
type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestJobDoesNotLagAtTheInstantOfAnotherReceipt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 4 * time.Second
		var jobs pace
		for range 3 {
			jobs.addJob()
		}
		jobs.recordJob(duration)
		for index, expected := range []bool{false, true} {
			if actual := jobs.isSlowerThanOtherJobs(duration + time.Duration(index)*sampleInterval); actual != expected {
				t.Errorf("isSlowerThanOtherJobs = %t after intervalCount=%d, expected %t", actual, index, expected)
			}
			time.Sleep(sampleInterval)
		}
	})
}
