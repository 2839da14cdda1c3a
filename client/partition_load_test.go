package client_test

import (
	"context"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// countPolls returns the number of polls that reach servers. Each poll has its own nonce, and each of its requests takes delay.
func countPolls(delay time.Duration, servers ...*apitest.Server) *atomic.Int32 {
	var pollCount atomic.Int32
	var nonces sync.Map
	for _, server := range servers {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			encoded, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(request.URL.Path, protocol.SmallQueryRoute))
			query, err := protocol.ParseQuery(encoded)
			if nonce := request.URL.Query().Get("nonce"); err == nil && nonce != "" && len(query.Paths) > 0 {
				if _, isCounted := nonces.LoadOrStore(nonce, true); !isCounted {
					pollCount.Add(1)
				}
				time.Sleep(delay)
			}
			honest.ServeHTTP(writer, request)
		})
	}
	return &pollCount
}

func TestConfirmedReaderDoesNotPollBesideAnIsolatedServer(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("old")})
	reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
	if _, err := reader.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	isolateServers(mesh.Servers[0])
	pollCount := countPolls(0, mesh.Servers...)
	expected := mesh.Publish(map[string][]byte{"file": []byte("new")})
	if file, err := reader.Resolve(t.Context(), "file", 0); err != nil || file.AddedEpoch != expected || pollCount.Load() != 0 {
		t.Errorf("Resolve = %+v, %v after pollCount=%d; expected epoch=%d and no poll", file, err, pollCount.Load(), expected)
	}
}

func TestConcurrentReadsShareAPollThatNoServerConfirms(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 6)
	files := generateFiles("data", 40)
	mesh.Publish(files)
	reader := openReader(t, mesh, client.Options{})
	if _, err := reader.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	isolateServers(mesh.Servers...)
	pollCount := countPolls(300*time.Millisecond, mesh.Servers...)
	var reads sync.WaitGroup
	for path := range files {
		reads.Go(func() {
			if _, err := reader.Read(t.Context(), path, client.ReadOptions{}, io.Discard); err != nil {
				t.Error(err)
			}
		})
	}
	reads.Wait()
	// A further poll is due whenever the last failed confirmation is 10 s old.
	if actual := pollCount.Load(); actual > 3 || !reader.Epoch().IsUnconfirmed {
		t.Errorf("pollCount=%d epoch=%+v for %d reads, expected at most 3 polls and an unconfirmed epoch", actual, reader.Epoch(), len(files))
	}
}

func TestReadsWithoutAConfirmationShareTheirLookups(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("old")})
	isolateServers(mesh.Servers...)
	reader := openReader(t, mesh, client.Options{})
	warmUp(t, mesh, reader, "file")
	if !reader.Epoch().IsUnconfirmed {
		t.Errorf("epoch=%+v, expected an unconfirmed one", reader.Epoch())
	}
}

func TestNewClientDoesNotWaitForIsolatedServersToRefuse(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": {1}})
	isolateServers(mesh.Servers...)
	delayConfirmations(time.Hour, mesh.Servers...)
	// Two probes take 2.75 s, and one that waits for its timeout 1.5 s. A busy machine may delay some attempts.
	var durations []time.Duration
	fastCount := 0
	for range 5 {
		reader, startedAt := openReader(t, mesh, client.Options{}), time.Now()
		checkRead(t, reader, "file", []byte{1})
		if !reader.Epoch().IsUnconfirmed {
			t.Fatalf("epoch=%+v, expected an unconfirmed one", reader.Epoch())
		}
		elapsed := time.Since(startedAt)
		durations = append(durations, elapsed)
		if elapsed < time.Second {
			fastCount++
		}
	}
	if fastCount < 3 {
		t.Errorf("durations=%v, expected 3 first reads below 1 s, since every server reports its isolation at once", durations)
	}
}

func TestFirstHolderMapDoesNotWaitForAConfirmation(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": {1}})
	delayConfirmations(time.Hour, mesh.Servers...)
	reader := openReader(t, mesh, client.Options{})
	var refresh sync.WaitGroup
	defer refresh.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	refresh.Go(func() { reader.RefreshHolderMap(ctx) })
	for !reader.HasHolderMap() {
		if wakeup.Sleep(ctx, 10*time.Millisecond) != nil {
			t.Fatal("the client has no holder map while its confirmation is pending")
		}
	}
}

func TestProbeWaitsForAMarkedServerThatIsNotIsolated(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": {1}})
	isolateServers(mesh.Servers[1:]...)
	mesh.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		writer.Header().Set(protocol.UnconfirmedHeader, "1") // Its poll is slow, and has not failed.
		honest.ServeHTTP(writer, request)
	})
	startedAt := time.Now()
	if isIsolated := openReader(t, mesh, client.Options{}).DetectIsolation(t.Context()); isIsolated && time.Since(startedAt) < 2*client.ProbeTimeout {
		t.Errorf("isolation was detected after %v, expected two probes of %v", time.Since(startedAt), client.ProbeTimeout)
	}
}

func TestFailedReadDoesNotPollWhileEveryServerIsDown(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	reader := openReader(t, mesh, client.Options{})
	file, err := reader.Resolve(t.Context(), "file", 0)
	if err != nil {
		t.Fatal(err)
	}
	var pollRequestCount atomic.Int32
	for _, server := range mesh.Servers {
		server.SetFault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			encoded, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(request.URL.Path, protocol.SmallQueryRoute))
			if query, err := protocol.ParseQuery(encoded); err == nil && query.Refresh && query.Digest != nil {
				pollRequestCount.Add(1)
			}
			panic(http.ErrAbortHandler)
		})
	}
	if _, err := reader.ReadFile(t.Context(), file, client.ReadOptions{}, io.Discard); !errors.Is(err, client.ErrUnavailable) || pollRequestCount.Load() != 0 {
		t.Errorf("ReadFile: err=%v after pollRequestCount=%d, expected ErrUnavailable and no poll", err, pollRequestCount.Load())
	}
}
