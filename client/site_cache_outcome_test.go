package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// openConfinedJob returns a client that reaches only the site cache.
func (s *testSite) openConfinedJob() *client.Client {
	return openReader(s.t, s.Mesh, client.Options{
		SiteCacheURL: s.url, OnSiteCacheError: func(error) { s.errorCount.Add(1) },
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if "http://"+address != s.url {
				return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
			}
			return s.Network.DialContext(ctx, network, address)
		},
	})
}

// readEachFile returns the error of each file that has failed. It calls onReceived after each file.
func (s *testSite) readEachFile(job *client.Client, files []client.File, options client.ReadFilesOptions, onReceived func()) (map[string]error, error) {
	var mutex sync.Mutex
	failures := map[string]error{}
	err := job.ReadFiles(s.t.Context(), func(yield func(client.FileRequest, error) bool) {
		for _, file := range files {
			receive := func(content io.WriterTo) error {
				defer onReceived()
				var actual bytes.Buffer
				if _, err := content.WriteTo(&actual); err != nil || !bytes.Equal(actual.Bytes(), s.files[file.Path]) {
					mutex.Lock()
					defer mutex.Unlock()
					failures[file.Path] = err
				}
				return nil
			}
			if !yield(client.FileRequest{File: file, Receive: receive}, nil) {
				return
			}
		}
	}, options)
	return failures, err
}

func TestLostFileFailsAloneBehindASiteCache(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSite(t, "")
		expected := []string{"lost", "tree/lost"}
		s.Source.Publish(map[string][]byte{expected[0]: generateBytes(2 << 20), expected[1]: []byte("no server has this")})
		job := s.openConfinedJob()
		files := collectValues(t, job.Walk(t.Context(), "", 0))
		slices.Reverse(files[200:]) // Other files then follow the small one in its batch.
		failures, err := s.readEachFile(job, files, client.ReadFilesOptions{}, func() {})
		if actual := slices.Sorted(maps.Keys(failures)); err != nil || !slices.Equal(actual, expected) || s.errorCount.Load() != 0 {
			t.Fatalf("failedPaths=%q err=%v siteErrorCount=%d, expected only %q to fail", actual, err, s.errorCount.Load(), expected)
		}
		for path, err := range failures {
			if !errors.Is(err, client.ErrUnavailable) {
				t.Errorf("path=%q: err=%v, expected ErrUnavailable", path, err)
			}
		}
	})
}

func TestReadsThatHaveBegunWaitForTheSiteCache(t *testing.T) {
	t.Parallel()
	for name, outageTimeout := range map[string]time.Duration{"it returns": 0, "it stays down": time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := startSite(t, "")
				job := s.openConfinedJob()
				files := collectValues(t, job.Walk(t.Context(), "", 0))
				slices.Reverse(files)
				var receivedCount atomic.Int64
				failures, err := s.readEachFile(job, files, client.ReadFilesOptions{MaxPendingCount: 16, OutageTimeout: outageTimeout}, func() {
					if receivedCount.Add(1) == 5 {
						s.setFault(func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) })
						if outageTimeout == 0 {
							time.AfterFunc(5*time.Second, func() { s.fault.Store(nil) })
						}
					}
				})
				if outageTimeout == 0 && (err != nil || len(failures) > 0 || s.errorCount.Load() == 0) {
					t.Errorf("failedCount=%d err=%v siteErrorCount=%d, expected every file after a reported outage", len(failures), err, s.errorCount.Load())
				}
				if outageTimeout > 0 && !errors.Is(err, client.ErrUnavailable) {
					t.Errorf("err=%v, expected ErrUnavailable", err)
				}
			})
		})
	}
}

func TestSiteCacheNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSite(t, "")
		s.Publish(map[string][]byte{"file": []byte("data")})
		isolateServers(s.Servers...)
		checkMarkedRead(t, s.openConfinedJob(), "file", "data", true)
		_ = checkReadError(t, s.openConfinedJob(), "absent", client.ErrUnconfirmed)
	})
}

func TestSiteCachePassesAnIsolatedServerForItsClients(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSite(t, "")
		s.Publish(map[string][]byte{"file": []byte("old")})
		isolateServers(s.Servers[0])
		s.Publish(map[string][]byte{"file": []byte("new")})
		delayAnswers(s.Servers[1])
		checkMarkedRead(t, s.openConfinedJob(), "file", "new", false)
	})
}

func TestSiteCacheSuppliesTheMembership(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := startSite(t, "")
		s.Source.Recover(certificate.Record{Generation: 1}) // It changes the membership.
		epoch := s.Publish(map[string][]byte{"added": {1}})
		require.Equal(t, "differenceCount", len(collectValues(t, s.openJob(false).Diff(t.Context(), "", 1, epoch))), 1)
		_, err := s.openConfinedJob().FetchMembership(t.Context())
		require.NoError(t, err)
	})
}
