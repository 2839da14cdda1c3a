package main

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

const readerLinkBytesPerSecond = 125e6

type limitedResponse struct {
	http.ResponseWriter
	request *http.Request
	link    *rate.Limiter
}

func (r limitedResponse) Write(data []byte) (int, error) {
	for chunk := range slices.Chunk(data, 64<<10) {
		if err := r.link.WaitN(r.request.Context(), len(chunk)); err != nil {
			return 0, err
		}
		if _, err := r.ResponseWriter.Write(chunk); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// emulateReaderLink delays each request and each new connection by roundTrip, and sends all
// responses through one link. It has no TCP window and no loss.
func emulateReaderLink(mesh *apitest.Mesh, roundTrip time.Duration) {
	link := rate.NewLimiter(readerLinkBytesPerSecond, 256<<10)
	var connections sync.Map
	for _, server := range mesh.Servers {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if _, isOpen := connections.LoadOrStore(request.Host+request.RemoteAddr, nil); !isOpen {
				time.Sleep(roundTrip)
			}
			time.Sleep(roundTrip)
			honest.ServeHTTP(limitedResponse{writer, request, link}, request)
		})
	}
}

// BenchmarkGetTree reports the share of a 1,000 Mbit/s link that `get -r` fills, start included.
func BenchmarkGetTree(b *testing.B) {
	generator := rand.NewChaCha8([32]byte{})
	for _, workload := range []struct {
		name     string
		drawSize func() int
	}{
		{"64KiB", func() int { return 64 << 10 }},
		{"log-normal", func() int { return int(min(16<<20, (256<<10)*math.Exp(1.665*rand.New(generator).NormFloat64()))) }},
	} {
		b.Run(workload.name, func(b *testing.B) {
			mesh, files, byteCount := apitest.Start(b, 7), map[string][]byte{}, 0
			for byteCount < 2e9 {
				data := make([]byte, workload.drawSize())
				_, _ = generator.Read(data)
				files[fmt.Sprintf("tree/%d/%d", len(files)/100, len(files))] = data
				byteCount += len(data)
			}
			mesh.Publish(files)
			for _, roundTrip := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond} {
				b.Run(roundTrip.String(), func(b *testing.B) {
					emulateReaderLink(mesh, roundTrip)
					for b.Loop() {
						b.Setenv(cacheDirectoryVariable, b.TempDir())
						arguments := []string{"get", "-qr", "tree", "-o", b.TempDir(), "--archive", mesh.ArchiveFile}
						if exitCode := runCommandLine(b.Context(), arguments, io.Discard, os.Stderr); exitCode != exitSuccess {
							b.Fatalf("exitCode=%d", exitCode)
						}
					}
					b.ReportMetric(100*float64(b.N*byteCount)/b.Elapsed().Seconds()/readerLinkBytesPerSecond, "%link")
				})
			}
		})
	}
}
