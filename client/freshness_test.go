package client_test

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness/freshnesstest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

// parseSmallQuery returns the query in the URL of request, and whether it has one.
func parseSmallQuery(request *http.Request) (protocol.Query, bool) {
	encoded, _ := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(request.URL.Path, protocol.SmallQueryRoute))
	query, err := protocol.ParseQuery(encoded)
	return query, err == nil
}

// countQueries counts the small queries to servers that isCounted accepts.
func countQueries(servers []*apitest.Server, isCounted func(protocol.Query) bool) *atomic.Int64 {
	queryCount := new(atomic.Int64)
	setFaults(servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if query, ok := parseSmallQuery(request); ok && isCounted(query) {
			queryCount.Add(1)
		}
		honest.ServeHTTP(writer, request)
	})
	return queryCount
}

func checkMarkedRead(t *testing.T, reader *client.Client, reference, expected string, expectedMark bool) {
	t.Helper()
	var actual bytes.Buffer
	result, err := reader.Read(t.Context(), reference, client.ReadOptions{}, &actual)
	if err != nil || actual.String() != expected || result.File.IsUnconfirmed != expectedMark {
		t.Errorf("Read(%q) = %q, %v with isUnconfirmed=%t; expected %q and %t", reference, &actual, err, result.File.IsUnconfirmed, expected, expectedMark)
	}
}

func TestLyingServerConfirmsAReplacedVersion(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("old")})
	liar, archive, replaced := mesh.Servers[0], mesh.Source.Archive, mesh.Source.Current().Checkpoint()
	isolateServers(liar)
	mesh.Publish(map[string][]byte{"file": []byte("new"), "added": {1}})
	setFaults(mesh.Servers[1:], pauseRequest)
	oneSigner := freshnesstest.CertifyUntil(archive, replaced, time.Now().Add(freshness.Lifetime))
	oneSigner.Shares = oneSigner.Shares[:1]
	extended := freshnesstest.CertifyUntil(archive, replaced, time.Now())
	extended.ExpiryUnixMilli += freshness.Lifetime.Milliseconds()
	for name, replayed := range map[string]freshness.Certificate{
		"expired":         freshnesstest.CertifyUntil(archive, replaced, time.Now()),
		"postdated":       freshnesstest.CertifyUntil(archive, replaced, time.Now().Add(time.Hour)),
		"another nonce":   freshnesstest.CertifyNonce(archive, replaced, freshness.NewNonce()),
		"the zero nonce":  freshnesstest.CertifyNonce(archive, replaced, client.Hash{}),
		"one signer":      oneSigner,
		"extended expiry": extended,
	} {
		t.Run(name, func(t *testing.T) {
			liar.SetFault(rewriteAnswer(func(answer *protocol.Answer) { answer.Freshness = signing.Encode(replayed) }))
			keepSeeds(t, mesh, 1)
			reader := openReader(t, mesh, client.Options{})
			if file, err := reader.Resolve(t.Context(), "file", 0); !errors.Is(err, client.ErrVerification) && (!file.IsUnconfirmed || !reader.Epoch().IsUnconfirmed) {
				t.Errorf("Resolve = %+v, %v; expected a mark or ErrVerification", file, err)
			}
			if _, err := reader.Resolve(t.Context(), "added", 0); err == nil || errors.Is(err, client.ErrNotFound) {
				t.Errorf("Resolve of an added path: err=%v, expected no denial", err)
			}
		})
	}
}

// A server that is cut off cannot tell a retirement elsewhere from an outage of the voters, and reads need no quorum.
func TestIsolatedServerServesARetiredFile(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	mesh.Publish(map[string][]byte{"file": []byte("withdrawn")})
	isolateServers(mesh.Servers...)
	mesh.Source.Retire("obsolete", "file")
	var warningCount atomic.Int32
	checkMarkedRead(t, openReader(t, mesh, client.Options{OnUnconfirmed: func(client.Epoch) { warningCount.Add(1) }}), "file", "withdrawn", true)
	if warningCount.Load() != 1 {
		t.Errorf("warningCount=%d, expected 1", warningCount.Load())
	}
}

func TestRunningClientStallsWhenAPartitionBegins(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		reader := openReader(t, mesh, client.Options{})
		warmUp(t, mesh, reader, "file")
		isolateServers(mesh.Servers...)
		reader.ExpireCertificate()
		startedAt := time.Now()
		checkMarkedRead(t, reader, "file", "data", true)
		if elapsed := time.Since(startedAt); elapsed > time.Second {
			t.Errorf("the read took %v, expected under 1 s", elapsed)
		}
	})
}

func TestMarkedReaderFindsTheServersThatHaveACertificate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"file": []byte("old")})
		isolateServers(mesh.Servers[0])
		mesh.Publish(map[string][]byte{"file": []byte("new")})
		reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			var actual bytes.Buffer
			result, err := reader.Read(t.Context(), "file", client.ReadOptions{}, &actual)
			if err != nil || (!result.File.IsUnconfirmed && actual.String() != "new") || time.Now().After(deadline) {
				t.Fatalf("Read = %q, %v with isUnconfirmed=%t; expected marks until the new version", &actual, err, result.File.IsUnconfirmed)
			}
			if !result.File.IsUnconfirmed {
				return
			}
		}
	})
}

func TestReaderWithAWrongClockUsesNonces(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, offset := range []time.Duration{-time.Hour, -4 * time.Second, 10 * time.Second, time.Hour} {
			mesh := apitest.StartInMemory(t, 4)
			mesh.VoterClockOffset.Store(int64(offset))
			mesh.Publish(map[string][]byte{"file": []byte("data")})
			expiryQueryCount := countQueries(mesh.Servers, func(query protocol.Query) bool { return query.Fresh && query.Nonce == client.Hash{} })
			reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
			reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
			checkMarkedRead(t, reader, "file", "data", false)
			_ = checkReadError(t, reader, "absent", client.ErrNotFound)
			warmUp(t, mesh, reader, "file")
			if actual := expiryQueryCount.Load(); actual != 1 {
				t.Errorf("offset=%v: %d queries for a certificate had no nonce, expected only the first", offset, actual)
			}
		}
	})
}

// The reader's clock is an hour behind, and a correct answer has shown that. The replay is an hour old.
func TestReaderWithAWrongClockRefusesAReplayInPlaceOfItsNonce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.VoterClockOffset.Store(int64(time.Hour))
		mesh.Publish(map[string][]byte{"file": []byte("old")})
		reader, replaced := openReader(t, mesh, client.Options{}), mesh.Source.Current().Checkpoint()
		checkMarkedRead(t, reader, "file", "old", false)
		isolateServers(mesh.Servers...)
		mesh.Publish(map[string][]byte{"file": []byte("new")})
		setFaults(mesh.Servers, rewriteAnswer(func(answer *protocol.Answer) {
			answer.Freshness = signing.Encode(freshnesstest.CertifyUntil(mesh.Source.Archive, replaced, time.Now().Add(freshness.Lifetime)))
		}))
		time.Sleep(freshness.NonceLifetime) // ExpireCertificate would also end the use of nonces.
		if file, err := reader.Resolve(t.Context(), "file", 0); !errors.Is(err, client.ErrVerification) {
			t.Errorf("Resolve = %+v, %v; expected ErrVerification", file, err)
		}
	})
}

// A voter whose clock was ahead has signed the expiry long ago.
func TestReaderRefusesTheExpiryOfASoleSigner(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 3)
	mesh.Publish(map[string][]byte{"file": []byte("old")})
	checkMarkedRead(t, openReader(t, mesh, client.Options{}), "file", "old", false)
	replaced := mesh.Source.Current().Checkpoint()
	isolateServers(mesh.Servers...)
	mesh.Publish(map[string][]byte{"file": []byte("new")})
	setFaults(mesh.Servers, rewriteAnswer(func(answer *protocol.Answer) {
		answer.Freshness = signing.Encode(freshnesstest.CertifyUntil(mesh.Source.Archive, replaced, time.Now().Add(freshness.Lifetime)))
	}))
	if file, err := openReader(t, mesh, client.Options{}).Resolve(t.Context(), "file", 0); !errors.Is(err, client.ErrVerification) {
		t.Errorf("Resolve = %+v, %v; expected ErrVerification", file, err)
	}
}

// It waits for each expiry, so that no hook stands in for the certificate.
func TestWarmReaderFollowsEpochsWithoutLookups(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 1)
		mesh.Publish(generateFiles("tree", 10_000))
		mesh.Publish(map[string][]byte{"zone/replaced": []byte("old")})
		const path = "tree/000/file-00000"
		reader := openReader(t, mesh, client.Options{})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		checkRead(t, reader, "zone/replaced", []byte("old"))
		warmUp(t, mesh, reader, path)
		// A starved process may let a certificate expire. The lookup of a read then asks for the next one.
		lookupCount := countQueries(mesh.Servers, func(query protocol.Query) bool { return len(query.Paths) > 0 && !query.Fresh })
		replacedEpoch, returnAt := mesh.Publish(map[string][]byte{"zone/replaced": []byte("new")}), time.Now().Add(freshness.Lifetime)
		for index := 0; time.Now().Before(returnAt); index++ {
			mesh.Publish(map[string][]byte{fmt.Sprint("zone/", index): {1}})
			checkRead(t, reader, path, []byte(path))
			time.Sleep(50 * time.Millisecond)
		}
		checkRead(t, reader, path, []byte(path))
		// One read may fall between the new checkpoint and its pages.
		if actual := lookupCount.Load(); actual > 1 || reader.Epoch().Number < replacedEpoch {
			t.Errorf("lookupCount=%d epoch=%d, expected at most 1 lookup and epoch %d or later", actual, reader.Epoch().Number, replacedEpoch)
		}
		checkMarkedRead(t, reader, "zone/replaced", "new", false)
	})
}

func TestExpiredReaderAsksAHolderBesideItsLookup(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"kept": []byte("data"), "replaced": []byte("old"), "retired": []byte("withdrawn")})
	reader := openReader(t, mesh, client.Options{})
	warmUp(t, mesh, reader, "kept")
	reader.RefreshHolderMap(t.Context())
	// The server answers a query only after a request for bytes, so a read that sends them in turn ends marked.
	objectRequests := make(chan struct{}, 16)
	setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if query, _ := parseSmallQuery(request); query.Fresh {
			select {
			case <-objectRequests:
			case <-request.Context().Done():
			}
		} else if apitest.IsObjectRequest(request) {
			objectRequests <- struct{}{}
		}
		honest.ServeHTTP(writer, request)
	})
	reader.ExpireCertificate()
	checkMarkedRead(t, reader, "kept", "data", false)
	mesh.Publish(map[string][]byte{"replaced": []byte("new")})
	reader.ExpireCertificate()
	checkMarkedRead(t, reader, "replaced", "new", false)
	mesh.Source.Retire("obsolete", "retired")
	reader.ExpireCertificate()
	_ = checkReadError(t, reader, "retired", client.ErrRetired)
}

func TestCachedReadIsMarkedIfOnlyHoldersAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"file": []byte("data")})
		reader := openReader(t, mesh, client.Options{})
		warmUp(t, mesh, reader, "file")
		reader.RefreshHolderMap(t.Context())
		reader.ExpireCertificate()
		setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if _, isQuery := parseSmallQuery(request); isQuery {
				pauseRequest(writer, request, honest)
			}
			honest.ServeHTTP(writer, request)
		})
		checkMarkedRead(t, reader, "file", "data", true)
	})
}

// traffic is what servers have received and sent.
type traffic struct{ requestCount, byteCount int64 }

// measureTraffic leaves out the first searchCount queries of a search: those for a certificate alone, or for further servers.
func measureTraffic(mesh *apitest.Mesh, searchCount int64, run func()) traffic {
	var requestCount, byteCount, searchQueryCount atomic.Int64
	setFaults(mesh.Servers, apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
		query, _ := parseSmallQuery(request)
		isDirectoryQuery := request.Method == http.MethodPost && request.URL.Path == protocol.QueryRoute
		if (isDirectoryQuery || (query.Fresh && len(query.Paths) == 0 && query.Digest == nil)) && searchQueryCount.Add(1) <= searchCount {
			return body
		}
		requestCount.Add(1)
		byteCount.Add(int64(len(request.RequestURI) + len(body)))
		return body
	}))
	run()
	setFaults(mesh.Servers, nil)
	return traffic{requestCount.Load(), byteCount.Load()}
}

func TestReadsWithoutACertificateSendNoMoreThanInAHealthyMesh(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 7)
		files := generateFiles("tree", 300)
		files["large"] = generateBytes(3 << 20)
		epoch := mesh.Publish(files)
		readAll := func(reader *client.Client, options client.ReadOptions, paths ...string) {
			for _, path := range paths {
				if _, err := reader.Read(t.Context(), path, options, io.Discard); err != nil {
					t.Error(err)
				}
				time.Sleep(time.Millisecond) // A read takes no virtual time, so no renewal would become due.
			}
		}
		var paths []string
		for index := range 300 {
			paths = append(paths, fmt.Sprintf("tree/%03d/file-%05d", index/100, index))
		}
		for name, test := range map[string]struct {
			isWarm bool
			run    func(*client.Client)
		}{
			"first read":          {false, func(reader *client.Client) { readAll(reader, client.ReadOptions{}, "large") }},
			"first read by epoch": {false, func(reader *client.Client) { readAll(reader, client.ReadOptions{Epoch: epoch}, "large") }},
			"warm reads":          {true, func(reader *client.Client) { readAll(reader, client.ReadOptions{}, paths...) }},
			"warm misses": {true, func(reader *client.Client) {
				for _, path := range paths {
					if _, err := reader.Resolve(t.Context(), path+".absent", 0); !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrUnconfirmed) {
						t.Errorf("Resolve of an absent path: err=%v", err)
					}
					time.Sleep(time.Millisecond)
				}
			}},
		} {
			var measured [2]traffic
			for index, isIsolated := range []bool{false, true} {
				// One server takes every lookup, and nothing is hedged, so that only the certificate differs.
				reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
				reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
				if test.isWarm {
					reader.RefreshHolderMap(t.Context())
					readAll(reader, client.ReadOptions{}, paths[0])
					reader.ExpireCertificate()
				}
				for _, server := range mesh.Servers {
					server.IsIsolated.Store(isIsolated)
				}
				var searchCount int64
				if isIsolated && !test.isWarm {
					searchCount = 8 // A new client can learn only by asking that no server is current.
				}
				measured[index] = measureTraffic(mesh, searchCount, func() { test.run(reader) })
				if reader.Epoch().IsUnconfirmed != isIsolated {
					t.Errorf("%s: epoch=%+v, expected IsUnconfirmed=%t", name, reader.Epoch(), isIsolated)
				}
				_ = reader.Close()
				for _, server := range mesh.Servers {
					server.IsIsolated.Store(false)
				}
			}
			// A running client also has work that does not grow with its reads: one search of 8 servers, and the renewals of its backoff.
			limit, healthy := measured[0], measured[0]
			if test.isWarm {
				limit = traffic{healthy.requestCount + 16, healthy.byteCount + healthy.byteCount/8}
			} else {
				limit.byteCount += healthy.byteCount / 1000 // Parameters such as the accepted wait vary in length.
			}
			if actual := measured[1]; actual.requestCount > limit.requestCount || actual.byteCount > limit.byteCount {
				t.Errorf("%s: %+v without a certificate, expected at most %+v after %+v with one", name, actual, limit, healthy)
			}
			t.Logf("%s: %+v with a certificate, %+v without", name, healthy, measured[1])
		}
	})
}

func TestMissCostsOneLookup(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 7)
		mesh.Publish(generateFiles("tree", 300))
		reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
		reader.DisableReadHedgingWithDialer(mesh.Network.DialContext)
		if actual := measureTraffic(mesh, 0, func() { _ = checkReadError(t, reader, "tree/absent", client.ErrNotFound) }); actual.requestCount != 1 {
			t.Errorf("a first miss sent requestCount=%d, expected 1", actual.requestCount)
		}
	})
}

func TestChangeReturnsAfterTheWaitOfAQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for skipsWait, wait := range map[bool]time.Duration{false: 2 * time.Second, true: freshness.MaxWait} {
			mesh, _, _ := startWritableMesh(t, certifyChange)
			mesh.Wait.Store(int64(wait))
			var waitsQueryCount, freshQueryCount atomic.Int64
			var lastWaitsQueryAt atomic.Pointer[time.Time]
			for index, server := range mesh.Servers {
				serveWritable := server.GetFault()
				server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					query, _ := parseSmallQuery(request)
					if query.Fresh {
						freshQueryCount.Add(1)
					}
					if query.WithWaits {
						lastWaitsQueryAt.Store(new(time.Now()))
						waitsQueryCount.Add(1)
					}
					if query.WithWaits && index == 0 { // The first server denies the wait.
						rewriteAnswer(func(answer *protocol.Answer) {
							for position := range answer.Waits.Shares {
								answer.Waits.Shares[position].WaitMilli = 0
							}
						})(writer, request, honest)
						return
					}
					serveWritable(writer, request, honest)
				})
			}
			writer, startedAt := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL, NoWait: skipsWait}), time.Now()
			files := []client.SourceFile{newSourceFile("added", storedText)}
			if _, err := writer.NewPublisher(mesh.Source.Archive.PublisherKey).Publish(t.Context(), files, client.PublishOptions{}); err != nil {
				t.Fatal(err)
			}
			if elapsed := time.Since(startedAt); waitsQueryCount.Load() == 0 || (!skipsWait && elapsed < wait) || freshQueryCount.Load() > 0 {
				t.Errorf("noWait=%t: elapsed=%v waitsQueryCount=%d freshQueryCount=%d; expected a query for waits, the wait of %v unless noWait, and no demand for a certificate",
					skipsWait, elapsed, waitsQueryCount.Load(), freshQueryCount.Load(), wait)
			} else if sinceQuery := time.Since(*lastWaitsQueryAt.Load()); skipsWait && sinceQuery >= wait {
				t.Errorf("noWait=true: Publish returned %v after its last query for waits, expected less than wait=%v", sinceQuery, wait)
			}
			checkMarkedRead(t, writer, "added", storedText, false)
		}
	})
}

// Server 0 has the certificate. A quorum that includes a liar is cut off from it, and still signs the parent epoch.
func TestNoWaitChangeDoesNotReturnWhileAQuorumDeniesIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, _, _ := startWritableMesh(t, certifyChange)
		parent, isolated := mesh.Source.Current().Checkpoint(), mesh.Servers[1]
		isolated.CutOff()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var waitsQueryCount atomic.Int64
		for _, server := range mesh.Servers {
			serveWritable := server.GetFault()
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if query, _ := parseSmallQuery(request); !query.WithWaits {
					serveWritable(writer, request, honest)
					return
				}
				if waitsQueryCount.Add(1) > int64(2*len(mesh.Servers)) {
					cancel()
				}
				http.Error(writer, "no quorum acknowledges the epoch", http.StatusServiceUnavailable)
			})
		}
		writer := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL, NoWait: true})
		_, publishErr := writer.NewPublisher(mesh.Source.Archive.PublisherKey).Publish(ctx, []client.SourceFile{newSourceFile("added", storedText)}, client.PublishOptions{})
		if mesh.Source.Current().Header.Epoch == parent.Header.Epoch {
			t.Fatalf("Publish = %v, and no epoch is certified", publishErr)
		}

		time.Sleep(freshness.MaxWait)
		setFaults(mesh.Servers, pauseRequest)
		isolated.SetFault(nil)
		mesh.CertifiedCheckpoint.Store(&parent)
		_, readErr := openReader(t, mesh, client.Options{ServerURL: isolated.URL}).Resolve(t.Context(), "added", 0)
		if !errors.Is(readErr, client.ErrNotFound) || publishErr == nil {
			t.Errorf("Publish = %v, and a later Resolve = %v; expected no success while a quorum proves ErrNotFound", publishErr, readErr)
		}
	})
}

func TestReaderVerifiesAndSavesAggregatedCertificates(t *testing.T) {
	t.Parallel()
	mesh := apitest.StartArchive(t, membershiptest.NewAggregating(4, 4))
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	options := client.Options{StateDirectory: t.TempDir()}
	checkMarkedRead(t, openReader(t, mesh, options), "file", "data", false)
	if actual := openReader(t, mesh, options).Epoch().Number; actual != 1 {
		t.Errorf("epoch=%d from the saved checkpoint, expected 1", actual)
	}
	replayed := freshnesstest.CertifyUntil(mesh.Source.Archive, mesh.Source.Current().Checkpoint(), time.Now())
	replayed.ExpiryUnixMilli += freshness.Lifetime.Milliseconds()
	setFaults(mesh.Servers, rewriteAnswer(func(answer *protocol.Answer) { answer.Freshness = signing.Encode(replayed) }))
	if _, err := openReader(t, mesh, client.Options{}).Resolve(t.Context(), "file", 0); !errors.Is(err, client.ErrVerification) {
		t.Errorf("Resolve with an extended expiry: err=%v, expected ErrVerification", err)
	}
}
