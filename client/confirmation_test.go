package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func isolateServers(servers ...*apitest.Server) {
	for _, server := range servers {
		server.CutOff()
		server.IsIsolated.Store(true)
	}
}

// delayAnswers makes servers the last to answer, well within the time that a poll waits.
func delayAnswers(servers ...*apitest.Server) {
	for _, server := range servers {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(100 * time.Millisecond)
			honest.ServeHTTP(writer, request)
		})
	}
}

func TestIsolatedServersConfirmNoAbsence(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"known/file": {1}, "retired": {2}})
	mesh.Source.Retire("obsolete", "retired")
	isolateServers(mesh.Servers...)
	savedEpoch := mesh.Publish(map[string][]byte{"saved/file": {3}, "retired": {4}})
	var warningCount atomic.Int32
	reader, ctx := openReader(t, mesh, client.Options{OnUnconfirmed: func(client.Epoch) { warningCount.Add(1) }}), t.Context()
	_, refreshErr := reader.Refresh(ctx)
	_, retiredErr := reader.Resolve(ctx, "retired", 0)
	_, epochErr := reader.Resolve(ctx, "known/file", savedEpoch)
	for name, err := range map[string]error{
		"Refresh": refreshErr, "Resolve of a retired path": retiredErr, "Resolve in a later epoch": epochErr,
		"List":                  findError(reader.List(ctx, "saved", client.ListOptions{})),
		"Walk":                  findError(reader.Walk(ctx, "saved", 0)),
		"Walk of a later epoch": findError(reader.Walk(ctx, "known", savedEpoch)),
		"Versions":              findError(reader.Versions(ctx, "saved/file", false)),
		"Diff":                  findError(reader.Diff(ctx, "", 1, savedEpoch)),
	} {
		if !errors.Is(err, client.ErrUnconfirmed) || !errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrRetired) {
			t.Errorf("%s: err=%v, expected only ErrUnconfirmed", name, err)
		}
	}
	checkRead(t, reader, "known/file", []byte{1})
	if files := collectValues(t, reader.Walk(ctx, "known", 0)); len(files) != 1 || !reader.Epoch().IsUnconfirmed || warningCount.Load() != 1 {
		t.Errorf("files=%v epoch=%+v warningCount=%d, expected 1 file of an unconfirmed epoch and 1 warning", files, reader.Epoch(), warningCount.Load())
	}
}

// checkNewOrMarked requires that path has the contents "new", unless the read is marked.
func checkNewOrMarked(t *testing.T, reader *client.Client, path string) {
	t.Helper()
	var actual bytes.Buffer
	if result, err := reader.Read(t.Context(), path, client.ReadOptions{}, &actual); err != nil || (actual.String() != "new" && !result.File.IsUnconfirmed) {
		t.Errorf("Read(%q) = %q, %v; expected the new version or a mark", path, &actual, err)
	}
}

func TestNewReaderPassesAnIsolatedServerUnlessItsBytesAreMarked(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		firstEpoch := mesh.Publish(map[string][]byte{"replaced": []byte("old"), "retired": []byte("withdrawn")})
		isolateServers(mesh.Servers[0])
		mesh.Publish(map[string][]byte{"replaced": []byte("new"), "added": []byte("new")})
		mesh.Source.Retire("obsolete", "retired")
		open := func() *client.Client { return openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL}) }
		delayAnswers(mesh.Servers[1:]...)
		checkNewOrMarked(t, open(), "replaced")
		checkMarkedRead(t, open(), "added", "new", false)
		checkMarkedRead(t, open(), "blake3:"+content.DescribeBytes([]byte("new")).ID.String(), "new", false)
		_ = checkReadError(t, open(), "absent", client.ErrNotFound)
		if files := collectValues(t, open().Walk(t.Context(), "", 0)); len(files) != 2 || files[0].Path != "added" {
			t.Errorf("files=%+v, expected the two of the newest epoch", files)
		}
		for reference, epoch := range map[string]uint64{"retired": firstEpoch, "blake3:" + content.DescribeBytes([]byte("withdrawn")).ID.String(): 0} {
			if result, err := open().Read(t.Context(), reference, client.ReadOptions{Epoch: epoch}, io.Discard); !errors.Is(err, client.ErrRetired) && !result.File.IsUnconfirmed {
				t.Errorf("Read(%q) in epoch=%d: err=%v, expected ErrRetired or a mark", reference, epoch, err)
			}
		}
	})
}

func TestNewReaderPrefersAConfirmedAnswerToAnIsolatedServer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		firstEpoch := mesh.Publish(map[string][]byte{"replaced": []byte("old"), "retired": []byte("withdrawn")})
		isolateServers(mesh.Servers[0])
		mesh.Publish(map[string][]byte{"replaced": []byte("new")})
		mesh.Source.Retire("obsolete", "retired")
		open := func() *client.Client {
			return openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
		}
		delayAnswers(mesh.Servers[1:]...)
		checkMarkedRead(t, open(), "replaced", "new", false)
		_ = checkReadError(t, open(), "retired", client.ErrRetired)
		_ = checkReadError(t, open(), "blake3:"+content.DescribeBytes([]byte("withdrawn")).ID.String(), client.ErrRetired)
		if _, err := open().Read(t.Context(), "retired", client.ReadOptions{Epoch: firstEpoch}, io.Discard); !errors.Is(err, client.ErrRetired) {
			t.Errorf("Read in epoch=%d: err=%v, expected ErrRetired", firstEpoch, err)
		}
	})
}

func TestSearchBeforeAMarkKeepsTheBytesOfAMeshWithoutAQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		isolateServers(mesh.Servers...)
		lookupCount := countQueries(mesh.Servers, func(query protocol.Query) bool { return len(query.Paths) > 0 })
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		checkMarkedRead(t, reader, "file", "data", true)
		if actual := lookupCount.Load(); actual != 1 {
			t.Errorf("lookupCount=%d, expected 1", actual)
		}
	})
}

func TestIsolatedHolderDoesNotConfirmACachedPath(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("old")})
	reader := openReader(t, mesh, client.Options{})
	warmUp(t, mesh, reader, "file")
	isolateServers(mesh.Servers[:3]...)
	mesh.Publish(map[string][]byte{"file": []byte("new")})
	mesh.Servers[3].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if apitest.IsObjectRequest(request) {
			writer.WriteHeader(http.StatusNotFound)
			return
		}
		honest.ServeHTTP(writer, request)
	})
	reader.ExpireCertificate()
	checkNewOrMarked(t, reader, "file")
}

func TestPollCountsOnlyAuthenticatedOperators(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(answer *protocol.Answer, index int){
		"unsigned indexes": func(answer *protocol.Answer, index int) { answer.Operator, answer.Statement = index, nil },
		"one signer":       func(answer *protocol.Answer, index int) { answer.Operator = index },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				mesh := apitest.StartInMemory(t, 4)
				mesh.Publish(map[string][]byte{"saved": {2}})
				liar := mesh.Servers[0]
				for index, alias := range mesh.Servers[:3] {
					fault := rewriteAnswer(func(answer *protocol.Answer) {
						edit(answer, index)
						answer.Location, answer.Pages = nil, nil
					})
					alias.SetFault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
						fault(writer, request, liar.Handler)
					})
				}
				delayAnswers(mesh.Servers[3])
				for range 5 {
					if _, err := openReader(t, mesh, client.Options{ServerURL: liar.URL}).Resolve(t.Context(), "blake3:"+content.DescribeBytes([]byte{2}).ID.String(), 0); err != nil {
						t.Fatal(err)
					}
				}
			})
		})
	}
}

func TestPollOfAnArchiveWithOneVoterAsksOtherServers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		current := apitest.StartInMemory(t, 1)
		stale := current.Network.StartMesh(t, 1)
		expected := current.Publish(map[string][]byte{"saved": {1}})
		isolateServers(stale.Servers...)
		delayAnswers(current.Servers...)
		actual, err := openReader(t, current, client.Options{ServerURL: stale.Servers[0].URL}).Refresh(t.Context())
		if err != nil || actual.Number != expected {
			t.Errorf("Refresh = %+v, %v; expected epoch=%d", actual, err, expected)
		}
	})
}

func TestUnrequestedLocationDoesNotWinAPoll(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"known": {1}})
		liar := mesh.Servers[0]
		liar.CutOff()
		liar.SetFault(rewriteAnswer(func(answer *protocol.Answer) { answer.Location, answer.Statement = &protocol.Location{Path: "x"}, nil }))
		mesh.Publish(map[string][]byte{"saved": {2}})
		delayAnswers(mesh.Servers[1:]...)
		checkRead(t, openReader(t, mesh, client.Options{ServerURL: liar.URL}), "saved", []byte{2})
	})
}

func TestHolderMapCannotFillAPoll(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"known": {1}})
		liar := mesh.Servers[0]
		liar.CutOff()
		liar.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			alias, route, _ := strings.Cut(request.URL.Path, "/v1/")
			request.URL.Path = "/v1/" + route
			rewriteAnswer(func(answer *protocol.Answer) {
				answer.Operator, answer.Routing = len(alias), nil
				for index := range answer.HolderMap {
					answer.HolderMap[index].Mirror.Verified = false
				}
				for index := 0; index < 6 && len(answer.HolderMap) > 0; index++ {
					mirror := protocol.Mirror{ID: client.ServerID{byte(1 + index)}, Operator: index, URL: liar.URL + "/" + strings.Repeat("a", 1+index), Verified: true}
					answer.HolderMap = append(answer.HolderMap, protocol.MirrorShards{Mirror: mirror, Shards: answer.HolderMap[0].Shards})
				}
			})(writer, request, honest)
		})
		delayAnswers(mesh.Servers[1:]...)
		reader := openReader(t, mesh, client.Options{ServerURL: liar.URL})
		reader.RefreshHolderMap(t.Context())
		expected := mesh.Publish(map[string][]byte{"saved": {2}})
		if actual, err := reader.Refresh(t.Context()); err != nil || actual.Number != expected {
			t.Errorf("Refresh = %+v, %v; expected epoch=%d", actual, err, expected)
		}
	})
}

func TestReadOfNoBytesDoesNotTrustTheCache(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		old     string
		options client.ReadOptions
	}{
		"suffix of an empty file": {"", client.ReadOptions{Range: client.Range{Offset: -100}}},
		"resumed at the end": {"x", client.ReadOptions{Prepare: func(file client.File) (int64, error) {
			if file.Size == 1 {
				return 1, nil
			}
			return 0, nil
		}}},
	} {
		mesh := apitest.Start(t, 3)
		mesh.Publish(map[string][]byte{"file": []byte(test.old)})
		reader := openReader(t, mesh, client.Options{})
		checkRead(t, reader, "file", []byte(test.old))
		mesh.Publish(map[string][]byte{"file": []byte("new")})
		reader.RefreshHolderMap(t.Context())
		reader.ExpireCertificate()
		var actual bytes.Buffer
		if _, err := reader.Read(t.Context(), "file", test.options, &actual); err != nil || actual.String() != "new" {
			t.Errorf("%s: Read = %q, %v; expected the new version", name, &actual, err)
		}
	}
}

func TestNewestEpochIsSavedBeforeClose(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 3)
	options := client.Options{StateDirectory: filepath.Join(t.TempDir(), "state")}
	expected := mesh.Publish(map[string][]byte{"file": {1}})
	checkRead(t, openReader(t, mesh, options), "file", []byte{1})
	if actual := openReader(t, mesh, options).Epoch().Number; actual != expected {
		entries, err := os.ReadDir(options.StateDirectory)
		t.Errorf("a second client starts at epoch=%d, expected %d; the state directory has %v, %v", actual, expected, entries, err)
	}
}

func TestCacheRefusesARetiredFileThatOnlyItsHashNames(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, data := apitest.StartInMemory(t, 1), []byte("withdrawn")
		mesh.Publish(map[string][]byte{"file": data})
		reader, object := openReader(t, mesh, client.Options{}), content.DescribeBytes(data)
		cache, file := newCache(t, reader, ""), client.File{BLAKE3: object.ID, SHA256: object.SHA256, Size: object.Size}
		for _, expected := range []error{nil, client.ErrRetired} {
			if _, err := cache.ReadFile(t.Context(), file, client.Range{}, io.Discard); !errors.Is(err, expected) {
				t.Errorf("ReadFile: err=%v, expected %v", err, expected)
			}
			if expected == nil {
				mesh.Source.Retire("consent", "file")
				reader.ExpireCertificate()
			}
		}
	})
}
