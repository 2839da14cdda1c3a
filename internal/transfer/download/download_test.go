package download

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func expectWholeRead(t *testing.T, downloader *Downloader, object *testObject, mirrors ...Mirror) {
	t.Helper()
	var output bytes.Buffer
	if _, err := downloader.Read(t.Context(), Request{Object: object.Object, Mirrors: mirrors}, &output); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(output.Bytes(), object.data) {
		t.Fatalf("Read wrote %d bytes that differ from the object's %d", output.Len(), object.Size)
	}
}

func TestReadReturnsExactlyTheRequestedRange(t *testing.T) {
	const group = content.GroupSize
	for _, size := range []int64{0, 1, group, group + 1, PieceSize, 3*PieceSize + 77} {
		object := newTestObject(int(size))
		mirrors := []Mirror{object.startMirror(t, sendBody).Mirror, object.startMirror(t, sendChunked).Mirror}
		downloader := newTestDownloader(t, Options{Parallelism: 2})
		for _, offset := range []int64{0, 1, group - 1, group, PieceSize - 1, PieceSize, size - 1, size} {
			for _, length := range []int64{0, 1, 2, group, PieceSize + 2} {
				var output bytes.Buffer
				result, err := downloader.Read(t.Context(), Request{Object: object.Object, Offset: offset, Length: length, Mirrors: mirrors}, &output)
				if isValid := offset >= 0 && offset+length <= size; isValid != (err == nil) {
					t.Fatalf("size=%d offset=%d length=%d: error = %v", size, offset, length, err)
				} else if !isValid {
					continue
				}
				expected := object.data[offset:]
				if length > 0 {
					expected = expected[:length]
				}
				if !bytes.Equal(output.Bytes(), expected) || result.ByteCount != int64(len(expected)) {
					t.Fatalf("size=%d offset=%d length=%d: wrong output of %d bytes", size, offset, length, result.ByteCount)
				}
			}
		}
	}
}

func TestOnlyHolderIsAskedAgainWhileItsResponsesMakeProgress(t *testing.T) {
	object := newTestObject(PieceSize)
	var responseCount atomic.Int64
	holder := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if responseCount.Add(1) <= 2 {
			truncateBody(writer, request, body)
			return
		}
		sendBody(writer, request, body)
	})
	expectWholeRead(t, newTestDownloader(t, Options{}), object, holder.Mirror)
	if actual := holder.requestCount.Load(); actual != 3 {
		t.Errorf("requestCount=%d, expected 3", actual)
	}
}

var faults = map[string]struct {
	respond  behavior
	expected error
}{
	"wrong bytes":   {flipLastByte, ErrVerification},
	"wrong proof":   {flipFirstByte, ErrVerification},
	"shifted":       {shiftByOneGroup, ErrVerification},
	"advertisement": {sendAdvertisement, ErrVerification},
	"truncated":     {truncateBody, ErrUnavailable},
	"trickled":      {trickleBody, ErrUnavailable},
	"paused":        {neverRespond, ErrUnavailable},
	"missing":       {sendStatus(http.StatusNotFound), ErrUnavailable},
	"blocked":       {sendStatus(http.StatusUnavailableForLegalReasons), ErrUnavailable},
	"redirecting":   {sendStatus(http.StatusFound, "Location", "/elsewhere"), ErrUnavailable},
	"retired":       {sendStatus(http.StatusGone), ErrRetired},
	"falsely stale": {sendStatus(http.StatusConflict, EpochHeader, "9"), ErrUnavailable},
}

func TestFaultyMirrorCostsOnlyTime(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			for _, size := range []int{5000, 2*PieceSize + 5000} {
				object := newTestObject(size)
				faulty, honest := object.startMirror(t, fault.respond), object.startMirror(t, sendBody)
				// Only hedging ends the wait for a paused or trickling mirror.
				expectWholeRead(t, newTestDownloader(t, Options{StallTimeout: time.Hour}), object, honest.asUnverified(), faulty.Mirror)
			}
		})
	}
}

func TestFaultyMirrorAloneReleasesNoByteAndIsNamed(t *testing.T) {
	object := newTestObject(100_000)
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mirror, reportCount := object.startMirror(t, fault.respond), 0
			downloader := newTestDownloader(t, Options{StallTimeout: time.Second, OnWrongBytes: func(Mirror, content.Object, int64) { reportCount++ }})
			var output bytes.Buffer
			_, err := downloader.Read(t.Context(), Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, &output)
			if !errors.Is(err, fault.expected) || !strings.Contains(err.Error(), mirror.URL) || output.Len() != 0 {
				t.Errorf("Read wrote %d bytes, error = %v, expected %v naming %s", output.Len(), err, fault.expected, mirror.URL)
			}
			if (reportCount == 1) != errors.Is(err, ErrVerification) {
				t.Errorf("OnWrongBytes was called %d times for %v", reportCount, err)
			}
			span := content.AlignSpan(object.Size, 0, object.Size)
			if err := downloader.ReadSpan(t.Context(), mirror.Mirror, object.Object, span); !errors.Is(err, fault.expected) {
				t.Errorf("ReadSpan error = %v, expected %v", err, fault.expected)
			}
		})
	}
}

func TestReadSurvivesSixPausedOrDeadHolders(t *testing.T) {
	object := newTestObject(5000)
	mirrors := []Mirror{object.startMirror(t, sendBody).asUnverified()}
	for range 3 {
		dead := object.startMirror(t, sendBody)
		dead.server.Close()
		mirrors = append(mirrors, dead.Mirror, object.startMirror(t, neverRespond).Mirror)
	}
	expectWholeRead(t, newTestDownloader(t, Options{StallTimeout: time.Hour}), object, mirrors...)
}

func TestLiarIsAvoidedAfterOneResponse(t *testing.T) {
	object := newTestObject(5000)
	liar, honest := object.startMirror(t, flipLastByte), object.startMirror(t, sendBody)
	downloader := newTestDownloader(t, Options{HedgeDelay: time.Hour})
	for range 20 {
		expectWholeRead(t, downloader, object, liar.Mirror, honest.asUnverified())
	}
	if actual := liar.requestCount.Load(); actual != 1 {
		t.Errorf("the liar received %d requests, expected 1", actual)
	}
}

func TestLargeReadUsesSeveralHoldersAndNoUnverifiedOrBlockedOne(t *testing.T) {
	object := newTestObject(16 * PieceSize)
	first, second := object.startMirror(t, sendBody), object.startMirror(t, sendBody)
	unverified, blocked := object.startMirror(t, sendBody), object.startMirror(t, sendBody)
	downloader := newTestDownloader(t, Options{HedgeDelay: time.Hour, IsBlocked: func(id signing.PublicKey) bool { return id == blocked.ID }})
	expectWholeRead(t, downloader, object, first.Mirror, second.Mirror, unverified.asUnverified(), blocked.Mirror)
	actual := [4]bool{first.requestCount.Load() > 0, second.requestCount.Load() > 0, unverified.requestCount.Load() > 0, blocked.requestCount.Load() > 0}
	if expected := [4]bool{true, true, false, false}; actual != expected {
		t.Errorf("mirrors used = %v, expected %v", actual, expected)
	}
}

func TestFailedReadReportsItsVerifiedPrefix(t *testing.T) {
	object := newTestObject(3 * PieceSize)
	mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if request.URL.Query().Get("offset") == "1048576" {
			body[len(body)-1] ^= 1
		}
		sendBody(writer, request, body)
	})
	var output bytes.Buffer
	result, err := newTestDownloader(t, Options{}).Read(t.Context(), Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, &output)
	if !errors.Is(err, ErrVerification) || result.ByteCount != PieceSize || !bytes.Equal(output.Bytes(), object.data[:PieceSize]) {
		t.Errorf("Read = %d bytes, %v; expected the first segment and ErrVerification", result.ByteCount, err)
	}
}

func TestBusyMirrorIsAskedAgainAfterRetryAfter(t *testing.T) {
	object := newTestObject(5000)
	var hasRefused atomic.Bool
	mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if hasRefused.Swap(true) {
			sendBody(writer, request, body)
		} else {
			sendStatus(http.StatusTooManyRequests, "Retry-After", "1")(writer, request, body)
		}
	})
	expectWholeRead(t, newTestDownloader(t, Options{}), object, mirror.Mirror)
}

func TestOnlyAContinuationWaitsForABusyMirrorPastTheBusyTimeout(t *testing.T) {
	t.Parallel()
	for ctx, expected := range map[context.Context]error{t.Context(): ErrUnavailable, WithContinuation(t.Context()): nil} {
		object := newTestObject(5000)
		var hasRefused atomic.Bool
		mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
			if hasRefused.Swap(true) {
				sendBody(writer, request, body)
				return
			}
			writer.Header().Set(LoadHeader, Load{Wait: 2 * time.Second, FreeBytesPerSecond: 1}.String())
			sendStatus(http.StatusServiceUnavailable, "Retry-After", "1")(writer, request, body)
		})
		request := Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}
		if _, err := newTestDownloader(t, Options{BusyTimeout: time.Millisecond}).Read(ctx, request, io.Discard); !errors.Is(err, expected) {
			t.Errorf("err=%v, expected %v", err, expected)
		}
	}
}

func TestClosedIdleConnectionIsNotAFailure(t *testing.T) {
	object := newTestObject(5000)
	mirror, downloader := object.startMirror(t, sendBody), newTestDownloader(t, Options{})
	for range 5 {
		expectWholeRead(t, downloader, object, mirror.Mirror)
		mirror.server.CloseClientConnections()
	}
}

func TestCancellationEndsARead(t *testing.T) {
	object := newTestObject(3 * PieceSize)
	ctx, cancel := context.WithCancel(t.Context())
	mirror := object.startMirror(t, func(_ http.ResponseWriter, request *http.Request, _ []byte) {
		cancel()
		<-request.Context().Done()
	})
	_, err := newTestDownloader(t, Options{StallTimeout: time.Hour}).Read(ctx, Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, io.Discard)
	if !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
}

func TestHTTPSMirrorUnderAPrefixNeedsATrustedCertificate(t *testing.T) {
	object := newTestObject(50_000)
	server := httptest.NewTLSServer(http.StripPrefix("/archive", object.newHandler(t, new(mockMirror), sendBody)))
	defer server.Close()
	mirror, roots := Mirror{URL: server.URL + "/archive/"}, x509.NewCertPool()
	roots.AddCert(server.Certificate())
	expectWholeRead(t, newTestDownloader(t, Options{TLS: &tls.Config{RootCAs: roots}}), object, mirror)
	_, err := newTestDownloader(t, Options{}).Read(t.Context(), Request{Object: object.Object, Mirrors: []Mirror{mirror}}, io.Discard)
	if !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("error = %v, expected an untrusted certificate", err)
	}
}

func FuzzParseObjectQuery(f *testing.F) {
	f.Add(strings.Repeat("aB", 32), "size=20000&offset=16384&length=3616&epoch=4&path=a%2Fb+c")
	f.Fuzz(func(t *testing.T, idText, rawQuery string) {
		expected, err := ParseObjectQuery(idText, rawQuery)
		if err != nil {
			return
		}
		if expected.Path == "" {
			expected.Epoch = 0
		}
		idText, rawQuery, _ = strings.Cut(strings.TrimPrefix(string(expected.AppendTarget(nil)), ObjectsRoute), "?")
		if actual, err := ParseObjectQuery(idText, rawQuery); err != nil || actual != expected {
			t.Errorf("round trip = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}
