package relay_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const largeSize = 20 << 20

func TestBytesPassTwoHoldersBeforeThePushEnds(t *testing.T) {
	t.Parallel()
	holders, upload := startHolders(t), newUpload(1000, 0, 200_000, largeSize, 5)
	holders[2].startJob(t, "job", upload, 1)
	holders[1].startJob(t, "job", upload, 0)
	reader, writer := io.Pipe()
	defer func() { _ = writer.Close() }()
	pushed := make(chan error, 1)
	go func() { pushed <- holders[0].pushUpload(upload, reader) }()
	_, err := writer.Write(upload.data[:largeSize/2])
	require.NoError(t, err)
	if result := holders[2].waitForJob(t, "job", largeSize/4); result.ReceivedBytes == nil {
		t.Fatalf("result=%+v after half of the bytes, expected progress", result)
	}
	_, err = writer.Write(upload.data[largeSize/2:])
	require.NoError(t, errors.Join(err, writer.Close(), <-pushed))
	holders[1].requireReceipt(t, "job", upload)
	holders[2].requireReceipt(t, "job", upload)
	if actual := holders[0].sentBytes.Load(); actual != int64(len(upload.data)) {
		t.Errorf("the first holder sent byteCount=%d, expected one copy of %d", actual, len(upload.data))
	}
}

func TestFaultySourceCostsOnlyTime(t *testing.T) {
	t.Parallel()
	const faultOffset = 12 << 20
	for name, test := range map[string]struct {
		fault func(*http.Request, []byte) []byte
		// maxRepeatedBytes bounds what the second source sends. Two requests may be in progress at the fault.
		maxRepeatedBytes int64
	}{
		"dies": {func(*http.Request, []byte) []byte { panic(http.ErrAbortHandler) }, largeSize - faultOffset + 5<<20},
		"stalls": {func(request *http.Request, data []byte) []byte {
			<-request.Context().Done()
			return data
		}, largeSize - faultOffset + 5<<20},
		"lies": {func(_ *http.Request, data []byte) []byte { return make([]byte, len(data)) }, largeSize + 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			holders, upload := startHolders(t), newUpload(largeSize, 1000)
			holders[0].fault = func(request *http.Request, sentBytes int64, data []byte) []byte {
				if sentBytes < faultOffset {
					return data
				}
				return test.fault(request, data)
			}
			for _, source := range holders[:2] {
				require.NoError(t, source.pushUpload(upload, bytes.NewReader(upload.data)))
			}
			holders[2].startJob(t, "job", upload, 0, 1)
			holders[2].requireReceipt(t, "job", upload)
			if actual := holders[1].sentBytes.Load(); actual == 0 || actual > test.maxRepeatedBytes {
				t.Errorf("the second source sent byteCount=%d, expected 1 to %d", actual, test.maxRepeatedBytes)
			}
		})
	}
}

// startTrickledJob returns a holder whose job has run for a second, with a source that is never silent.
func startTrickledJob(t *testing.T) (*holder, testUpload) {
	holders, upload := startHolders(t), newUpload(100_000)
	trickling := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		for offset := 0; offset < len(upload.data) && wakeup.Sleep(request.Context(), 20*time.Millisecond) == nil; offset++ {
			_, _ = writer.Write(upload.data[offset : offset+1])
			_ = http.NewResponseController(writer).Flush()
		}
	}))
	t.Cleanup(func() { trickling.CloseClientConnections(); trickling.Close() })
	holders[0].URL = trickling.URL
	holders[1].startJob(t, "job", upload, 0)
	if result := holders[1].waitForJob(t, "job", 50); result.ReceivedBytes == nil {
		t.Fatalf("result=%+v before the certificate, expected a running job", result)
	}
	return holders[1], upload
}

func TestTrickledJobEndsAfterItsOfferHasExpired(t *testing.T) {
	t.Parallel()
	receiving, upload := startTrickledJob(t)
	for epoch := range receiving.newOffer(upload).LastValidEpoch {
		receiving.ledger.Publish(map[string][]byte{strconv.FormatUint(epoch, 10): nil})
	}
	if result := receiving.waitForJob(t, "job", 150); !slices.Equal(result.Missing, []uint32{0}) {
		t.Errorf("result=%+v after lastValidEpoch of the offer, expected an ended job that lacks its object", result)
	}
}

// Until the certificate, only the publisher can tell such a source from a slow uplink.
func TestTricklingSourceDelaysAJobOnlyUntilItsObjectsAreCertified(t *testing.T) {
	t.Parallel()
	receiving, upload := startTrickledJob(t)
	receiving.ledger.Publish(map[string][]byte{"file": upload.data})
	result := receiving.waitForJob(t, "job", 500)
	if isUploading := receiving.offers.IsUploading(upload.objects[0].ID); isUploading || !slices.Equal(result.Missing, []uint32{0}) {
		t.Errorf("result=%+v isUploading=%t, expected an ended job that leaves its object to repair", result, isUploading)
	}
}

// The publisher of retired bytes awaits the receipt, and repair does not fetch them.
func TestSlowJobContinuesForAnObjectThatIsRetired(t *testing.T) {
	t.Parallel()
	holders, upload := startHolders(t), newUpload(100_000)
	holders[0].ledger.Publish(map[string][]byte{"file": upload.data})
	holders[0].ledger.Retire("mistake", "file")
	require.NoError(t, holders[0].pushUpload(upload, bytes.NewReader(upload.data)))
	holders[0].fault = func(_ *http.Request, _ int64, data []byte) []byte {
		time.Sleep(time.Duration(len(data)) * 10 * time.Microsecond) // 100 kB/s
		return data
	}
	holders[1].startJob(t, "job", upload, 0)
	holders[1].requireReceipt(t, "job", upload)
}

func TestJobUsesASourceWhoseAddressArrivesLater(t *testing.T) {
	t.Parallel()
	holders, upload := startHolders(t), newUpload(1000)
	require.NoError(t, holders[0].pushUpload(upload, bytes.NewReader(upload.data)))
	holders[0].isUnknown.Store(true)
	holders[1].fault = func(_ *http.Request, _ int64, data []byte) []byte {
		holders[0].isUnknown.Store(false)
		return data
	}
	holders[2].startJob(t, "job", upload, 0, 1)
	holders[2].requireReceipt(t, "job", upload)
}

func TestObjectWithoutAnHonestSourceEarnsNoReceipt(t *testing.T) {
	t.Parallel()
	holders, upload := startHolders(t), newUpload(1000, 2000)
	holders[0].fault = func(_ *http.Request, _ int64, data []byte) []byte { return make([]byte, len(data)) }
	require.NoError(t, holders[0].pushUpload(upload, bytes.NewReader(upload.data)))
	holders[1].Close()
	holders[2].startJob(t, "job", upload, holderCount, 0, 1)
	if result := holders[2].waitForJob(t, "job", 1<<60); result.Receipt != nil || !slices.Equal(result.Missing, []uint32{0, 1}) {
		t.Errorf("result=%+v, expected both objects missing", result)
	}
}

func TestInterruptedJobLeavesItsOffset(t *testing.T) {
	t.Parallel()
	holders, upload := startHolders(t), newUpload(largeSize)
	reader, writer := io.Pipe()
	pushed := make(chan error, 1)
	go func() { pushed <- holders[0].pushUpload(upload, reader) }()
	defer func() { _, _ = writer.Close(), <-pushed }()
	_, err := writer.Write(upload.data[:largeSize/2])
	require.NoError(t, err)
	for _, interrupt := range []func(){
		func() { holders[1].startJob(t, "other", upload, holderCount) },
		func() { _, _ = holders[1].postUpload(protocol.JobParameter+"=job&"+protocol.CancelParameter, nil) },
	} {
		holders[1].startJob(t, "job", upload, 0)
		holders[1].waitForJob(t, "job", 0) // It waits for half a second.
		for holders[0].sentBytes.Load() < largeSize/2-1<<20 {
			holders[1].waitForJob(t, "job", 0)
		}
		interrupt()
		if result := holders[1].waitForJob(t, "job", 0); result.Offsets[0] < largeSize/4 {
			t.Errorf("result=%+v, expected an offset of at least %d", result, largeSize/4)
		}
	}
}

// Each of three holders reads one small and one large object from the feeder, and passes them on. Its two requests to the others
// take three quarters of its window, so the request for its own large object does not fit.
func TestJobsWithFullWindowsDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const feeder, smallBytes, requestBytes, largeBytes = 0, 1000, 2 << 20, 3 << 19
		holders := startHoldersWith(t, holderOptions{network: &apitest.Network{}})
		upload := newUpload(smallBytes, smallBytes, smallBytes, requestBytes, largeBytes, largeBytes, largeBytes)
		require.NoError(t, holders[feeder].pushUpload(upload, bytes.NewReader(upload.data)))
		startTime := time.Now()
		for _, receiving := range holders[1:] {
			var sourcesByObject [][]uint32
			for _, parent := range []uint32{1, 2, 3, feeder, 1, 2, 3} {
				sources := []uint32{parent, feeder}
				if parent == receiving.index || parent == feeder {
					sources = sources[1:]
				}
				sourcesByObject = append(sourcesByObject, sources)
			}
			receiving.startJobWithSources(t, "job", upload, sourcesByObject)
		}
		for _, receiving := range holders[1:] {
			receiving.requireReceipt(t, "job", upload)
		}
		actual, expected := holders[feeder].sentBytes.Load(), int64(3*(smallBytes+requestBytes+largeBytes))
		if elapsed := time.Since(startTime); actual != expected || elapsed > 2*time.Second {
			t.Errorf("the feeder sent byteCount=%d in %v, expected %d without a timeout", actual, elapsed, expected)
		}
	})
}

func TestCappedHolderRefusesAnOversizedObjectAtItsFirstBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		upload := newUpload(5 << 20)
		holders := startHoldersWith(t, holderOptions{network: &apitest.Network{}, lastQuotaBytes: 4 << 20, limiter: inbound.NewLimiter(inbound.MinBytesPerSecond)})
		require.NoError(t, holders[0].pushUpload(upload, bytes.NewReader(upload.data)))
		capped := holders[holderCount-1]
		capped.startJob(t, "job", upload, 0)
		time.Sleep(time.Second)
		_, err := capped.postUpload(protocol.JobParameter+"=job", nil)
		if refusal, isRefusal := errors.AsType[*download.StatusError](err); !isRefusal || refusal.Status != http.StatusInsufficientStorage {
			t.Errorf("the job has err=%v after 1 s, expected status=507", err)
		}
	})
}
