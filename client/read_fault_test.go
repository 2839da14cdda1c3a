package client_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// falseAnswers edit an answer so that it must fail verification.
var falseAnswers = map[string]func(*protocol.Answer){
	"omitted page": func(answer *protocol.Answer) { answer.Pages = answer.Pages[:max(0, len(answer.Pages)-1)] },
	"altered page": func(answer *protocol.Answer) {
		for _, page := range answer.Pages {
			page[len(page)-1] ^= 1
		}
	},
	"forged header": func(answer *protocol.Answer) {
		if answer.Chain != nil {
			answer.Chain.Latest.Header.Epoch += 5
		}
	},
	"missing signature": func(answer *protocol.Answer) {
		if proof, err := freshness.ParseCertificate(answer.Freshness); err == nil {
			proof.Shares = proof.Shares[1:]
			answer.Freshness = signing.Encode(proof)
		} else if answer.Chain != nil {
			answer.Chain.Latest.Commits.Signatures = answer.Chain.Latest.Commits.Signatures[1:]
		}
	},
}

func TestFalseAnswerFailsVerification(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": []byte("data"), "other": []byte("other")})
	for name, edit := range falseAnswers {
		t.Run(name, func(t *testing.T) {
			mesh.Servers[0].SetFault(rewriteAnswer(edit))
			err := checkReadError(t, openReader(t, mesh, client.Options{}), "file", client.ErrVerification)
			if !strings.Contains(err.Error(), mesh.Servers[0].URL) {
				t.Errorf("err=%v does not name the server", err)
			}
			if err := findError(openReader(t, mesh, client.Options{}).Walk(t.Context(), "", 0)); !errors.Is(err, client.ErrVerification) {
				t.Errorf("Walk: err=%v, expected ErrVerification", err)
			}
		})
	}
	mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) { answer.Location.Path = "other" }))
	_ = checkReadError(t, openReader(t, mesh, client.Options{}), "blake3:"+content.DescribeBytes([]byte("data")).ID.String(), client.ErrVerification)
}

func TestFaultyFirstServerChangesNoResult(t *testing.T) {
	respond := func(status int) apitest.Fault {
		return func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if !apitest.IsObjectRequest(request) {
				honest.ServeHTTP(writer, request)
				return
			}
			writer.Header().Set(download.EpochHeader, "1000")
			writer.WriteHeader(status)
		}
	}
	faults := map[string]apitest.Fault{
		"paused":                  pauseRequest,
		"garbage":                 apitest.RewriteBody(func(*http.Request, []byte) []byte { return []byte("<html>") }),
		"denies every hash":       rewriteAnswer(func(answer *protocol.Answer) { answer.Location = nil }),
		"pretends an empty mesh":  rewriteAnswer(func(answer *protocol.Answer) { *answer = protocol.Answer{} }),
		"lists no mirror":         rewriteAnswer(func(answer *protocol.Answer) { answer.Mirrors, answer.HolderMap = nil, nil }),
		"claims a changed path":   respond(http.StatusConflict),
		"claims a retired object": respond(http.StatusGone),
	}
	for name, edit := range falseAnswers {
		faults[name] = rewriteAnswer(edit)
	}
	checkResults := func(t *testing.T, mesh *apitest.Mesh) {
		open := func() *client.Client { return openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL}) }
		checkRead(t, open(), "added", []byte("new"))
		checkRead(t, open(), "sha256:"+content.DescribeBytes([]byte("new")).SHA256.String(), []byte("new"))
		_ = checkReadError(t, open(), "absent", client.ErrNotFound)
		if actual := collectValues(t, open().Walk(t.Context(), "", 0)); len(actual) != 2 {
			t.Errorf("Walk = %v, expected 2 files", actual)
		}
		reader := open()
		for range 20 {
			checkRead(t, reader, "added", []byte("new"))
		}
	}
	runCase := func(name string, breakServer func(*apitest.Server)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				mesh := apitest.StartInMemory(t, 4)
				mesh.Publish(map[string][]byte{"old": []byte("old")})
				breakServer(mesh.Servers[0])
				mesh.Publish(map[string][]byte{"added": []byte("new")})
				checkResults(t, mesh)
			})
		})
	}
	runCase("dead", (*apitest.Server).Kill)
	runCase("lagging", (*apitest.Server).CutOff)
	for name, fault := range faults {
		runCase(name, func(server *apitest.Server) { server.SetFault(fault) })
	}
}

func TestClientNeverReturnsToOlderEpoch(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 2)
	mesh.Publish(map[string][]byte{"file": []byte("old")})
	isolateServers(mesh.Servers[0])
	mesh.Publish(map[string][]byte{"file": []byte("new")})
	options := client.Options{ServerURL: mesh.Servers[1].URL, StateDirectory: filepath.Join(t.TempDir(), "state")}
	first := openReader(t, mesh, options)
	if _, err := first.Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	require.NoError(t, first.Close())
	mesh.Servers[1].Kill()
	_ = checkReadError(t, openReader(t, mesh, options), "file", client.ErrUnavailable)

	// A damaged state file is a lost cache, not an error.
	paths, _ := filepath.Glob(filepath.Join(options.StateDirectory, "*"))
	if len(paths) != 2 || paths[1] != paths[0]+".lock" || os.WriteFile(paths[0], []byte("damaged"), 0o600) != nil {
		t.Fatalf("state files = %v, expected one writable file and its lock", paths)
	}
	checkMarkedRead(t, openReader(t, mesh, options), "file", "old", true)
}

func TestStaleAnswerIsCheckedWithOtherOperators(t *testing.T) {
	mesh := apitest.Start(t, 3)
	mesh.PublishAt(t, time.Now().Add(-time.Hour), "file", []byte("old"))
	mesh.Servers[0].CutOff()
	mesh.Publish(map[string][]byte{"file": []byte("newer")})
	file, err := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL}).Resolve(t.Context(), "file", 0)
	if err != nil || file.Size != int64(len("newer")) {
		t.Errorf("Resolve = %+v, %v; expected the newer version", file, err)
	}
}

func TestReadsContinueWithoutQuorum(t *testing.T) {
	mesh := apitest.Start(t, 4)
	mesh.PublishAt(t, time.Now().Add(-time.Hour), "file", []byte("old"))
	mesh.Servers[2].Kill()
	mesh.Servers[3].Kill()
	reader := openReader(t, mesh, client.Options{})
	checkRead(t, reader, "file", []byte("old"))
	warmUp(t, mesh, reader, "file")
	if !reader.Epoch().IsStale {
		t.Errorf("Epoch() = %+v, expected IsStale", reader.Epoch())
	}
}

func TestSlowMeshDoesNotMultiplyLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 8)
		mesh.Publish(map[string][]byte{"file": {1}})
		reader := openReader(t, mesh, client.Options{})
		for range 5 {
			if _, err := reader.Resolve(t.Context(), "file", 0); err != nil {
				t.Fatal(err)
			}
		}
		var requestCount atomic.Int64
		for _, server := range mesh.Servers {
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				requestCount.Add(1)
				time.Sleep(200 * time.Millisecond)
				honest.ServeHTTP(writer, request)
			})
		}
		const lookupCount = 60
		var lookups sync.WaitGroup
		for range lookupCount {
			lookups.Go(func() {
				if _, err := reader.Resolve(t.Context(), "file", 0); err != nil {
					t.Error(err)
				}
			})
		}
		lookups.Wait()
		// Without a budget each lookup reaches about six servers.
		if actual := requestCount.Load(); actual > 3*lookupCount {
			t.Errorf("requestCount=%d for %d lookups, expected at most 3 for each", actual, lookupCount)
		}
	})
}
