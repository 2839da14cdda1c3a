package download

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const testAnswer = "the answer"

// startRelay returns a server that follows testAnswer with the object, of which edit returns what it sends.
func (o *testObject) startRelay(t *testing.T, edit func(body []byte) []byte) *mockMirror {
	relay := new(mockMirror)
	relay.server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		relay.requestCount.Add(1)
		body, _ := content.AppendProof(nil, bytes.NewReader(o.tree), o.Size, content.Span{Length: o.Size})
		body = append(body, o.data...)
		writer.Header().Set(protocol.AnswerLengthHeader, strconv.Itoa(len(testAnswer)))
		writer.Header().Set("Content-Length", strconv.Itoa(len(testAnswer)+len(body)))
		sent := edit(body)
		_, _ = writer.Write(append([]byte(testAnswer), sent...))
		if len(sent) < len(body) {
			writer.(http.Flusher).Flush()
			<-request.Context().Done()
		}
	}))
	t.Cleanup(relay.server.Close)
	relay.Mirror = Mirror{ID: signing.GenerateKey().Public(), URL: relay.server.URL, Verified: true}
	return relay
}

// readThroughRelay makes a lookup at relay, and then reads the object with the rest of that response.
func (o *testObject) readThroughRelay(t *testing.T, downloader *Downloader, relay, holder *mockMirror) {
	t.Helper()
	lifetime, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	request := Request{Object: o.Object, Mirrors: []Mirror{holder.Mirror}}
	send := func(ctx context.Context, call *Call) (*Relay, error) {
		answer, rest, err := call.GetWithRelay(ctx, lifetime, "/lookup", 100)
		if err == nil && string(answer) != testAnswer {
			t.Errorf("answer=%q, expected %q", answer, testAnswer)
		}
		return rest, err
	}
	err := Ask(lifetime, downloader, Lookup{Mirrors: []Mirror{relay.Mirror}, MayRelay: true}, send, func(rest *Relay) int {
		request.Relay = rest
		return 0
	})
	if err != nil || request.Relay == nil {
		t.Fatalf("the lookup returned relay=%v, %v", request.Relay, err)
	}
	var actual bytes.Buffer
	if _, err := downloader.Read(lifetime, request, &actual); err != nil || !bytes.Equal(actual.Bytes(), o.data) {
		t.Fatalf("Read wrote byteCount=%d and returned %v, expected the object", actual.Len(), err)
	}
}

func TestRelayedReadSendsNoFurtherRequest(t *testing.T) {
	t.Parallel()
	object := newTestObject(100_000)
	relay, holder := object.startRelay(t, bytes.Clone), object.startMirror(t, sendBody)
	downloader := newTestDownloader(t, Options{HedgeDelay: time.Hour})
	object.readThroughRelay(t, downloader, relay, holder)
	if relay.requestCount.Load() != 1 || holder.requestCount.Load() != 0 {
		t.Errorf("requestCount=%d at the relay and %d at the holder, expected 1 and 0", relay.requestCount.Load(), holder.requestCount.Load())
	}
	if idle := downloader.pool.takeIdle(relay.URL); idle == nil {
		t.Error("the connection to the relay was not kept")
	} else {
		idle.close()
	}
}

func TestFaultyRelayIsReplacedAndThenAvoided(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func([]byte) []byte{
		"stalls after the answer": func([]byte) []byte { return nil },
		"stalls inside a group":   func(body []byte) []byte { return body[:1000] },
		"sends a wrong byte":      func(body []byte) []byte { return append(body[:len(body)-1], ^body[len(body)-1]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			object := newTestObject(100_000)
			relay, holder := object.startRelay(t, edit), object.startMirror(t, sendBody)
			downloader := newTestDownloader(t, Options{StallTimeout: time.Hour})
			for range 2 {
				object.readThroughRelay(t, downloader, relay, holder)
			}
			downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
				scheduler.SetCaches(map[string][]Mirror{"": {relay.Mirror, holder.Mirror}})
				for key := range byte(32) {
					if actual := scheduler.FindRelay(time.Now(), content.ID{31: key}, nil); actual == nil || actual.URL != holder.URL {
						t.Fatalf("FindRelay(key=%d) = %v, expected the honest server", key, actual)
					}
				}
			})
		})
	}
}
