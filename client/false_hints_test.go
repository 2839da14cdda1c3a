package client_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// newAlias returns liar under a path prefix, as another server of another operator.
func newAlias(liar *apitest.Server, index int) protocol.Mirror {
	return protocol.Mirror{ID: client.ServerID{1, byte(index)}, Operator: index, URL: fmt.Sprint(liar.URL, "/", index), Verified: true}
}

// startAliasing makes liar give true proofs, with hints that name only aliasCount of its own aliases. The holder map lists
// the other servers without shards. serveOther answers each request for which it returns true.
func startAliasing(liar *apitest.Server, aliasCount int, serveOther func(writer http.ResponseWriter, request *http.Request) bool) {
	editAnswer := rewriteAnswer(func(answer *protocol.Answer) {
		answer.Routing = nil
		if len(answer.HolderMap) > 0 {
			shards := answer.HolderMap[0].Shards
			for index := range answer.HolderMap {
				mirror := &answer.HolderMap[index].Mirror
				mirror.ID, mirror.Verified, answer.HolderMap[index].Shards = client.ServerID{2}, false, nil
			}
			for index := range aliasCount {
				answer.HolderMap = append(answer.HolderMap, protocol.MirrorShards{Mirror: newAlias(liar, index), Shards: shards})
			}
		}
		for index := range answer.Mirrors {
			answer.Mirrors[index] = newAlias(liar, index)
		}
		for index := range answer.Directory {
			answer.Directory[index].URL = newAlias(liar, index).URL
		}
	})
	liar.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		_, route, _ := strings.Cut(request.URL.Path, "/v1/")
		request.URL.Path = "/v1/" + route
		if !serveOther(writer, request) {
			editAnswer(writer, request, honest)
		}
	})
}

func refuseObjects(status int) func(http.ResponseWriter, *http.Request) bool {
	return func(writer http.ResponseWriter, request *http.Request) bool {
		if apitest.IsObjectRequest(request) {
			writer.Header().Set("Retry-After", "5")
			writer.Header().Set(download.LoadHeader, "5000000,1")
			writer.WriteHeader(status)
		}
		return apitest.IsObjectRequest(request)
	}
}

// keepSeeds leaves only the first seedCount servers in the archive file.
func keepSeeds(t *testing.T, mesh *apitest.Mesh, seedCount int) {
	file, err := trustfile.Load(mesh.ArchiveFile)
	if err == nil {
		file.ServerURLs, mesh.ArchiveFile = file.ServerURLs[:seedCount], mesh.ArchiveFile+".short"
		err = file.Save(mesh.ArchiveFile)
	}
	require.NoError(t, err)
}

func TestAliasesOfOneMirrorFailNoRead(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		for _, hasMap := range []bool{false, true} {
			t.Run(fmt.Sprintf("status=%d hasMap=%v", status, hasMap), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					mesh := apitest.StartInMemory(t, 4)
					mesh.Publish(map[string][]byte{"file": []byte("data")})
					startAliasing(mesh.Servers[0], 200, refuseObjects(status))
					var reads sync.WaitGroup
					for range 16 { // A further lookup goes to a random server.
						reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
						reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
						if hasMap {
							reader.RefreshHolderMap(t.Context())
						}
						reads.Go(func() {
							if _, err := reader.Read(t.Context(), "file", client.ReadOptions{}, io.Discard); err != nil {
								t.Errorf("Read: %.300v", err)
							}
						})
					}
					reads.Wait()
				})
			})
		}
	}
}

func TestRefusalsOfAliasesFailNoLookup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		liar := mesh.Servers[0]
		startAliasing(liar, 250, refuseObjects(http.StatusNotFound))
		for range 8 {
			reader := openReader(t, mesh, client.Options{ServerURL: liar.URL})
			reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
			reader.RefreshHolderMap(t.Context())
			fault := liar.GetFault()
			liar.SetFault(func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
				writer.WriteHeader(http.StatusNotFound)
			})
			if _, err := reader.Resolve(t.Context(), "file", 0); err != nil {
				t.Fatalf("Resolve: %.300v", err)
			}
			liar.SetFault(fault)
		}
	})
}

func TestSignedURLsDecideADisputedDirectory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		keepSeeds(t, mesh, 2)
		var attestations protocol.Attestations
		for index, server := range mesh.Servers {
			signed, err := attestation.Sign(mesh.Source.Archive.ServerKeys[index], mesh.Source.Archive.ID, attestation.Statement{UnixMilli: time.Now().UnixMilli(), PublicURL: server.URL})
			require.NoError(t, err)
			attestations.Attestations = append(attestations.Attestations, signed.Signed())
		}
		mesh.Servers[1].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(100 * time.Millisecond) // The aliases are nearer.
			if request.URL.Path == protocol.AttestationsRoute {
				_, _ = writer.Write(signing.Encode(attestations))
			} else {
				honest.ServeHTTP(writer, request)
			}
		})
		startAliasing(mesh.Servers[0], 200, refuseObjects(http.StatusNotFound))
		for _, hasMap := range []bool{false, true} {
			reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
			reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
			if hasMap {
				reader.RefreshHolderMap(t.Context())
			}
			if actual, err := reader.FetchAddress(t.Context()); err != nil || actual != mesh.Servers[0].URL {
				t.Errorf("hasMap=%v: FetchAddress = %q, %v; expected %q", hasMap, actual, err, mesh.Servers[0].URL)
			}
			searched := reader.ListSearchedServers(t.Context(), client.Hash{1})
			if !slices.ContainsFunc(searched, func(mirror download.Mirror) bool { return mirror.URL == mesh.Servers[3].URL }) {
				t.Errorf("hasMap=%v: the search asks %v, expected %s among them", hasMap, searched, mesh.Servers[3].URL)
			}
		}
	})
}

func TestRejectionsOfAliasesAreNotFinal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, reader, publisher := startWritableMesh(t, certifyChange)
		liar := mesh.Servers[0]
		startAliasing(liar, 200, func(writer http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path == protocol.ChangesRoute {
				_, _ = writer.Write(signing.Encode(protocol.ChangeResult{Rejection: &changeset.Rejection{Code: changeset.CodeInvalid, Message: "false"}}))
			}
			return request.URL.Path == protocol.ChangesRoute
		})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		reader.RefreshHolderMap(t.Context())
		if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table", storedText)}, client.PublishOptions{}); err != nil {
			t.Errorf("Publish = %v, expected success", err)
		}
	})
}

func TestLongRegionIsNeitherSentNorSaved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		region := strings.Repeat("r", 2<<20)
		mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) {
			answer.Routing = &protocol.Routing{Region: region, Distances: []protocol.Distance{{Region: region + "2", RoundTrip: time.Second}}}
		}))
		options := client.Options{ServerURL: mesh.Servers[0].URL, StateDirectory: t.TempDir()}
		reader := openReader(t, mesh, options)
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		for range 3 {
			if _, err := reader.Resolve(t.Context(), "file", 0); err != nil {
				t.Fatal(err)
			}
		}
		checkRead(t, reader, "file", []byte("data"))
		require.NoError(t, reader.Close())
		saved, err := os.ReadFile(filepath.Join(options.StateDirectory, reader.ArchiveID().String()+".checkpoint"))
		if err != nil || bytes.Contains(saved, []byte(region)) {
			t.Errorf("the checkpoint file has byteCount=%d and err=%v, expected no false region", len(saved), err)
		}
	})
}

func TestAnswerToALookupIsBounded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 1)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) {
			answer.HolderMap = []protocol.MirrorShards{{Shards: make([]byte, 9<<20)}}
		}))
		if _, err := openReader(t, mesh, client.Options{}).Resolve(t.Context(), "file", 0); err == nil || !strings.Contains(err.Error(), "maxBytes") {
			t.Errorf("Resolve = %v, expected an error that names maxBytes", err)
		}
	})
}

func TestStatusOfOneServerCannotHideAStall(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.PublishAt(t, time.Now().Add(-time.Hour), "file", []byte("data"))
	mesh.Servers[0].SetFault(apitest.RewriteBody(func(_ *http.Request, body []byte) []byte {
		return regexp.MustCompile(`"age_seconds": ?[0-9.]+`).ReplaceAll(body, []byte(`"age_seconds":0`))
	}))
	if status, err := openReader(t, mesh, client.Options{}).FetchStatus(t.Context()); err != nil || status.AgeSeconds < time.Hour.Seconds() {
		t.Errorf("ageSeconds=%.0f err=%v, expected at least an hour", status.AgeSeconds, err)
	}
}
