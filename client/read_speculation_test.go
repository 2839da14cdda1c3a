package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

const simulatedRoundTrip = 20 * time.Millisecond

// holdCertificates delays each request by simulatedRoundTrip, and each query for a certificate until certifiedAt.
// It returns the number of requests for bytes before that time.
func holdCertificates(mesh *apitest.Mesh, certifiedAt time.Time) (earlyObjectCount *atomic.Int64) {
	earlyObjectCount = new(atomic.Int64)
	setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		delay := simulatedRoundTrip
		if query, _ := parseSmallQuery(request); query.Fresh {
			delay = max(delay, time.Until(certifiedAt))
		} else if apitest.IsObjectRequest(request) && time.Now().Before(certifiedAt) {
			earlyObjectCount.Add(1)
		}
		if wakeup.Sleep(request.Context(), delay) == nil {
			honest.ServeHTTP(writer, request)
		}
	})
	return earlyObjectCount
}

// startFirstRead returns once the lookup of a read of reference waits for a certificate.
func startFirstRead(t *testing.T, reads *sync.WaitGroup, reader *client.Client, reference string) {
	reads.Go(func() { _, _ = reader.Read(t.Context(), reference, client.ReadOptions{}, io.Discard) }) // Only the later reads are checked.
	synctest.Wait()
}

func TestNewReaderDownloadsWhileItsFirstCertificateIsCollected(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh, files := apitest.StartInMemory(t, 4), generateFiles("tree", 1000)
		files["large"] = generateBytes(3 << 20)
		mesh.Publish(files)
		certifiedAt := time.Now().Add(time.Second)
		holdCertificates(mesh, certifiedAt)
		reader := openReader(t, mesh, client.Options{})
		var reads sync.WaitGroup
		startFirstRead(t, &reads, reader, "tree/000/file-00000")
		for _, path := range []string{"tree/003/file-00300", "tree/009/file-00999", "large"} {
			reads.Go(func() {
				checkMarkedRead(t, reader, path, string(files[path]), false)
				if actual := time.Since(certifiedAt); actual < 0 || actual >= simulatedRoundTrip {
					t.Errorf("the read of path=%s ends %v after the certificate, expected from 0 to less than roundTrip=%v", path, actual, simulatedRoundTrip)
				}
			})
		}
		reads.Wait()
	})
}

func TestBytesBeforeTheCertificateReachNoOutputIfThePathHasChanged(t *testing.T) {
	t.Parallel()
	// The second time exceeds the one after which a cached file is returned with a mark.
	for _, holdTime := range []time.Duration{time.Second, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			mesh := apitest.StartInMemory(t, 4)
			mesh.Publish(map[string][]byte{"first": {1}, "replaced": []byte("old"), "large": generateBytes(3 << 20), "retired": []byte("withdrawn")})
			earlyObjectCount := holdCertificates(mesh, time.Now().Add(holdTime))
			reader := openReader(t, mesh, client.Options{})
			var reads sync.WaitGroup
			startFirstRead(t, &reads, reader, "first")
			reads.Go(func() { checkMarkedRead(t, reader, "replaced", "new", false) })
			reads.Go(func() { checkMarkedRead(t, reader, "large", "short", false) })
			reads.Go(func() {
				var output bytes.Buffer
				if _, err := reader.Read(t.Context(), "retired", client.ReadOptions{}, &output); !errors.Is(err, client.ErrRetired) || output.Len() > 0 {
					t.Errorf("Read(retired) wrote %d bytes and returned %v, expected no bytes and ErrRetired", output.Len(), err)
				}
			})
			time.Sleep(holdTime / 2)
			mesh.Publish(map[string][]byte{"replaced": []byte("new"), "large": []byte("short")})
			mesh.Source.Retire("obsolete", "retired")
			reads.Wait()
			if actual := earlyObjectCount.Load(); actual < 3 {
				t.Errorf("holdTime=%v: earlyObjectCount=%d, expected at least 3", holdTime, actual)
			}
		})
	}
}

func TestSlowLookupOfAHashDelaysNoOtherReadAfterTheCertificateHasExpired(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mesh := apitest.StartInMemory(t, 4)
		mesh.Publish(map[string][]byte{"slow": []byte("slow"), "file": []byte("data")})
		slow := content.DescribeBytes([]byte("slow")).ID
		setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if query, _ := parseSmallQuery(request); query.Digest == nil || query.Digest.Hash != slow || wakeup.Sleep(request.Context(), 2*time.Second) == nil {
				honest.ServeHTTP(writer, request)
			}
		})
		for _, reference := range []string{"file", "blake3:" + content.DescribeBytes([]byte("data")).ID.String()} {
			reader, startedAt := openReader(t, mesh, client.Options{}), time.Now()
			var reads sync.WaitGroup
			startFirstRead(t, &reads, reader, "blake3:"+slow.String())
			if checkMarkedRead(t, reader, reference, "data", false); time.Since(startedAt) >= time.Second {
				t.Errorf("Read(%s) takes %v, expected no wait for the other lookup", reference, time.Since(startedAt))
			}
			reads.Wait()
		}
	})
}
