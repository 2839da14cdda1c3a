package download

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// countSpans returns respond, after it has added the counted spans of a request to spanCount.
func countSpans(spanCount *atomic.Int64, respond behavior) behavior {
	return func(writer http.ResponseWriter, request *http.Request, body []byte) {
		batch, _ := ParseBatchQuery(request.URL.RawQuery)
		if request.URL.RawQuery != "" {
			spanCount.Add(int64(max(1, len(batch.Spans)) - strings.Count(request.Header.Get(usage.UncountedHeader), "1")))
		}
		respond(writer, request, body)
	}
}

func TestEachPieceIsCountedOnceWhateverTheMirrorsDo(t *testing.T) {
	for name, faulty := range map[string]behavior{"silent": neverRespond, "short body": truncateBody, "wrong bytes": flipLastByte} {
		for _, isBatched := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				var actual atomic.Int64
				mesh, respond := newPipeMesh(t), countSpans(&actual, faulty)
				first, second := mesh.addMirror(respond), mesh.addMirror(respond)
				mesh.addMirror(countSpans(&actual, sendBody))
				mesh.mirrors[2].Verified = false // It is asked last.
				objects := mesh.addObjects(20, 20_000)
				if isBatched {
					if failures := mesh.fetchAll(mesh.startQueue(Options{}), objects, nil); len(failures) > 0 {
						t.Fatal(failures)
					}
				} else {
					downloader := newTestDownloader(t, Options{DialContext: mesh.dial})
					for _, object := range objects {
						if _, err := downloader.Read(t.Context(), Request{Object: object.Object, Mirrors: mesh.mirrors}, io.Discard); err != nil {
							t.Fatal(err)
						}
					}
				}
				synctest.Wait() // A mirror may not have read the last request yet.
				if faultCount := first.requestCount.Load() + second.requestCount.Load(); actual.Load() != int64(len(objects)) || faultCount == 0 {
					t.Errorf("%s, isBatched=%v: spanCount=%d after faultCount=%d, expected %d", name, isBatched, actual.Load(), faultCount, len(objects))
				}
			})
		}
	}
}

// isWrittenAsCounted writes request.
func isWrittenAsCounted(request *claimingRequest) bool {
	return !strings.Contains(string(request.appendRequest(nil, &endpoint{})), usage.UncountedHeader)
}

func TestRequestAfterARefusalIsCounted(t *testing.T) {
	for err, expected := range map[error]bool{
		&StatusError{Status: http.StatusServiceUnavailable}: true, errNoResponse: true, errors.Join(errNoResponse, errStalled): false, io.ErrUnexpectedEOF: false,
	} {
		claims := []*countClaim{{}}
		first, second := &claimingRequest{routeRequest{}, claims}, &claimingRequest{routeRequest{}, claims}
		isFirstCounted := isWrittenAsCounted(first)
		first.releaseIfUnserved(err)
		if actual := isWrittenAsCounted(second); !isFirstCounted || actual != expected {
			t.Errorf("err=%v: isFirstCounted=%v isSecondCounted=%v, expected %v", err, isFirstCounted, actual, expected)
		}
	}
}

// The client sees the same as from the silent mirror of [TestEachPieceIsCountedOnceWhateverTheMirrorsDo], which has counted.
func TestKnownIssueHedgeOfAnUnservedRequestIsNotCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var actual atomic.Int64
		mesh := newPipeMesh(t)
		silent := mesh.addMirror(neverRespond) // It counts nothing.
		mesh.addMirror(countSpans(&actual, sendBody))
		mesh.mirrors[1].Verified = false
		request := Request{Object: mesh.addObjects(1, 100)[0].Object, Mirrors: mesh.mirrors}
		if _, err := newTestDownloader(t, Options{DialContext: mesh.dial}).Read(t.Context(), request, io.Discard); err != nil || silent.requestCount.Load() == 0 {
			t.Fatalf("err=%v requestCount=%d", err, silent.requestCount.Load())
		}
		knownissue.ExpectFailure(t, actual.Load() == 1, "spanCount=%d after a hedge of a request that was never served", actual.Load())
	})
}

func TestServerReadsAreUncountedAndItsProbesAreRetracted(t *testing.T) {
	var countedCount atomic.Int64
	object, key, retractedCount := newTestObject(100), signing.GenerateKey(), int64(0)
	mirror := object.startMirror(t, countSpans(&countedCount, sendBody))
	downloader := newTestDownloader(t, Options{AuditKey: &key, OnAuditRead: func(Mirror, content.ID, string, content.Span) { retractedCount++ }})
	if _, err := downloader.Read(t.Context(), Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, io.Discard); err != nil || countedCount.Load() != 0 {
		t.Fatalf("countedCount=%d err=%v, expected an uncounted read", countedCount.Load(), err)
	}
	const probeCount = 64
	for range probeCount {
		require.NoError(t, downloader.ReadSpan(t.Context(), mirror.Mirror, object.Object, content.Span{Length: object.Size}))
	}
	if actual := countedCount.Load(); actual != retractedCount || actual == 0 || actual == probeCount {
		t.Errorf("countedCount=%d retractedCount=%d, expected them equal, and probes of both forms", actual, retractedCount)
	}
}
