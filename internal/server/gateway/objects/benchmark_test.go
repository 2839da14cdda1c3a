package objects_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// BenchmarkVerifiedRead measures both ends of a read over loopback. With -cpu 1,
// the time per operation is the sum of their CPU time.
func BenchmarkVerifiedRead(b *testing.B) {
	for _, size := range []int{4 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			catalog := gatewaytest.NewCatalog()
			server := gatewaytest.StartServer(b, catalog)
			downloader := download.New(download.Options{HedgeDelay: time.Second})
			defer downloader.Close()
			request := download.Request{Object: gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(size), server), Mirrors: []download.Mirror{server.Mirror}}
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				if _, err := downloader.Read(b.Context(), request, io.Discard); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
