package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/sitecache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// testSite is a mesh with a site cache.
type testSite struct {
	*apitest.Mesh
	t              *testing.T
	files          map[string][]byte
	url, directory string
	cache          *client.Cache
	fault          atomic.Pointer[apitest.Fault]
	// errorCount counts the calls of OnSiteCacheError.
	errorCount atomic.Int64
}

func newCache(t *testing.T, reader *client.Client, directory string) *client.Cache {
	t.Helper()
	cache, err := client.NewCache(reader, client.CacheOptions{Directory: directory})
	require.NoError(t, err)
	return cache
}

func startSite(t *testing.T, directory string) *testSite {
	return startSiteOfMesh(t, startMesh(t, 2), directory)
}

func startSiteOfMesh(t *testing.T, mesh *apitest.Mesh, directory string) *testSite {
	s := &testSite{Mesh: mesh, t: t, directory: directory, files: generateFiles("tree", 300)}
	s.files["large"], s.files["medium"] = generateBytes(5<<20+17), generateBytes(300_001)
	s.Publish(s.files)
	s.cache = newCache(t, openReader(t, s.Mesh, client.Options{}), directory)
	honest := client.NewSiteHandler(s.cache)
	server := mesh.Network.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if fault := s.fault.Load(); fault != nil {
			(*fault)(writer, request, honest)
		} else {
			honest.ServeHTTP(writer, request)
		}
	}))
	server.Start()
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *testSite) setFault(fault apitest.Fault) { s.fault.Store(&fault) }

// openJob returns a client of the site cache. Unless mayUseMirrors, a connection to a mirror fails the test.
func (s *testSite) openJob(mayUseMirrors bool) *client.Client {
	options := client.Options{SiteCacheURL: s.url, OnSiteCacheError: func(error) { s.errorCount.Add(1) }}
	if !mayUseMirrors {
		options.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if "http://"+address != s.url {
				s.t.Errorf("the job has dialed address=%s, expected only the site cache", address)
			}
			return s.Network.DialContext(ctx, network, address)
		}
	}
	return openReader(s.t, s.Mesh, options)
}

// checkReads reads every file in bulk, and some of them in each other way.
func (s *testSite) checkReads(job *client.Client) {
	t := s.t
	var fileCount atomic.Int64
	err := job.ReadFiles(t.Context(), func(yield func(client.FileRequest, error) bool) {
		job.Walk(t.Context(), "", 0)(func(file client.File, err error) bool {
			return yield(client.FileRequest{File: file, Receive: func(content io.WriterTo) error {
				var actual bytes.Buffer
				_, err := content.WriteTo(&actual)
				if bytes.Equal(actual.Bytes(), s.files[file.Path]) {
					fileCount.Add(1)
				}
				return err
			}}, err)
		})
	}, client.ReadFilesOptions{})
	if err != nil || fileCount.Load() != int64(len(s.files)) {
		t.Errorf("ReadFiles: fileCount=%d err=%v, expected %d right files", fileCount.Load(), err, len(s.files))
	}
	s.checkRange(job, "large", 3<<20-5, 1<<20)
	s.checkRange(job, "large", 0, int64(len(s.files["large"])))
	s.checkRange(job, slices.Max(slices.Collect(maps.Keys(s.files))), 2, 3)
}

func (s *testSite) checkRange(job *client.Client, path string, offset, length int64) {
	var actual bytes.Buffer
	_, err := job.Read(s.t.Context(), path, client.ReadOptions{Range: client.Range{Offset: offset, Length: length}}, &actual)
	if err != nil || !bytes.Equal(actual.Bytes(), s.files[path][offset:][:length]) {
		s.t.Errorf("Read(%q, offset=%d): length=%d err=%v, expected %d bytes of the file", path, offset, actual.Len(), err, length)
	}
}

func TestJobsReadEachByteFromTheMirrorsOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSiteOfMesh(t, apitest.StartInMemory(t, 2), t.TempDir())
		runJobs := func(run func(*client.Client), expectedBytes int64) {
			var jobs sync.WaitGroup
			for range 10 {
				job := s.openJob(false)
				jobs.Go(func() { run(job) })
			}
			if jobs.Wait(); s.cache.Statistics().FetchedBytes != expectedBytes {
				t.Errorf("fetchedBytes=%d, expected %d", s.cache.Statistics().FetchedBytes, expectedBytes)
			}
		}
		runJobs(func(job *client.Client) { s.checkRange(job, "large", 1<<20, 64<<10) }, 64<<10)
		runJobs(s.checkReads, int64(len(bytes.Join(slices.Collect(maps.Values(s.files)), nil))))
	})
}

func TestSiteCacheServesBytesThatAnotherProcessCachedWithoutProofs(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		s := startSiteOfMesh(t, apitest.StartInMemory(t, 2), directory)
		for path, reader := range map[string]*client.Client{"large": openReader(t, s.Mesh, client.Options{}), "medium": s.openJob(false)} {
			snapshot, err := newCache(t, reader, directory).OpenSnapshot(t.Context(), client.SnapshotOptions{})
			require.NoError(t, err)
			if actual, err := snapshot.ReadFile(path); err != nil || !bytes.Equal(actual, s.files[path]) {
				t.Fatalf("ReadFile(%q): length=%d err=%v, expected the file", path, len(actual), err)
			}
		}
		s.checkReads(s.openJob(false))
		s.checkRange(s.openJob(false), "medium", 100_000, 10)
	})
}

func TestFaultySiteCacheCostsOnlyTime(t *testing.T) {
	t.Parallel()
	inSpans := func(rewrite func([]byte) []byte) apitest.Fault {
		return apitest.RewriteBody(func(request *http.Request, body []byte) []byte {
			if strings.HasPrefix(request.URL.Path, sitecache.SpansRoute) && len(body) > 100 {
				return rewrite(body)
			}
			return body
		})
	}
	flipLastBit := func(body []byte) []byte { body[len(body)-1] ^= 1; return body }
	for name, test := range map[string]struct {
		fault      apitest.Fault
		isReported bool
	}{
		"wrong bytes":   {inSpans(flipLastBit), true},
		"short bodies":  {inSpans(func(body []byte) []byte { return body[:len(body)/2] }), true},
		"wrong answers": {apitest.RewriteBody(func(_ *http.Request, body []byte) []byte { return flipLastBit(body) }), true},
		"no site cache": {func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			http.NotFound(writer, request)
		}, true},
		"no answer": {func(_ http.ResponseWriter, request *http.Request, _ http.Handler) {
			_, _ = io.Copy(io.Discard, request.Body)
			<-request.Context().Done()
		}, true},
		"slow mirrors": {func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if strings.HasPrefix(request.URL.Path, sitecache.SpansRoute) {
				time.Sleep(1500 * time.Millisecond)
			}
			honest.ServeHTTP(writer, request)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := startSite(t, "")
				s.setFault(test.fault)
				if s.checkReads(s.openJob(test.isReported)); (s.errorCount.Load() > 0) != test.isReported {
					t.Errorf("errorCount=%d, expected isReported=%t", s.errorCount.Load(), test.isReported)
				}
			})
		})
	}
}

func TestJobWaitsForARestartOfTheSiteCache(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSite(t, "")
		job := s.openJob(false)
		s.checkRange(job, "large", 0, 10)
		s.setFault(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
		time.AfterFunc(300*time.Millisecond, func() { s.fault.Store(nil) })
		s.checkReads(job)
	})
}

func TestStaleSiteCacheHidesNoChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSite(t, "")
		s.checkRange(s.openJob(false), "medium", 0, 10)
		s.Servers[1].CutOff()
		s.Servers[1].IsIsolated.Store(true)
		s.Servers[1].Kill() // Only the site cache still gives its answers.
		s.setFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == sitecache.QueryRoute {
				request.URL.Path, honest = protocol.QueryRoute, s.Servers[1].Handler
			}
			honest.ServeHTTP(writer, request)
		})
		s.Publish(map[string][]byte{"large": []byte("new")})
		s.Source.Retire("gone", "medium")
		checkRead(t, s.openJob(true), "large", []byte("new"))
		_ = checkReadError(t, s.openJob(true), "medium", client.ErrRetired)
	})
}

func TestRetirementErasesTheCachedBytes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		s := startSite(t, "")
		readFile := func(path string) error {
			snapshot, err := newCache(t, openReader(t, s.Mesh, client.Options{}), directory).OpenSnapshot(t.Context(), client.SnapshotOptions{Epoch: 1})
			if err == nil {
				_, err = snapshot.ReadFile(path)
			}
			return err
		}
		isOnDisk := func(path string) bool {
			names, _ := filepath.Glob(filepath.Join(directory, "content-*", "blocks"))
			image, err := os.ReadFile(names[0])
			return err == nil && bytes.Contains(image, s.files[path][:100])
		}
		if err := errors.Join(readFile("medium"), readFile("large")); err != nil || !isOnDisk("medium") {
			t.Fatalf("err=%v, or the file is not cached", err)
		}
		s.Source.Retire("gone", "medium")
		require.NoError(t, readFile("large"))
		for deadline := time.Now().Add(10 * time.Second); isOnDisk("medium"); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the retired file is still in the cache")
			}
		}
		if err := readFile("medium"); !errors.Is(err, client.ErrRetired) || !isOnDisk("large") {
			t.Errorf("err=%v isOtherCached=%t, expected ErrRetired and true", err, isOnDisk("large"))
		}
	})
}

func TestCachedFileIsReadDuringAnOutageAfterOneWait(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSite(t, t.TempDir())
		file, err := openReader(t, s.Mesh, client.Options{}).Resolve(t.Context(), "medium", 0)
		if err == nil {
			_, err = s.cache.ReadFile(t.Context(), file, client.Range{}, io.Discard)
		}
		require.NoError(t, err)
		for _, server := range s.Servers {
			server.SetFault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() })
		}
		// The first read finds no cached page, as after a new epoch.
		cache, startedAt := newCache(t, openReader(t, s.Mesh, client.Options{}), s.directory), time.Now()
		for offset := range int64(20) {
			actual := make([]byte, 10)
			if _, err := cache.ReadAt(t.Context(), file, actual, offset); err != nil || !bytes.Equal(actual, s.files["medium"][offset:][:10]) {
				t.Fatalf("offset=%d: err=%v, expected the file's bytes", offset, err)
			}
		}
		if actual := time.Since(startedAt); actual > 20*time.Second {
			t.Errorf("duration=%v, expected one wait of 2 s and not one for each read", actual)
		}
	})
}
