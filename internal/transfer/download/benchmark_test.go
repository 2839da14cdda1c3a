package download

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkHedgeDelay trades latency against extra requests, each of which may
// cost its mirror a whole response. Seven mirrors answer after a log-normal delay
// with a median of 20 ms, and 2% of the requests stall for a further 500 ms.
// A delay of 0s is the adaptive default.
func BenchmarkHedgeDelay(b *testing.B) {
	const readCount, readInterval = 3000, 2 * time.Millisecond
	object := newTestObject(16 << 10)
	for _, delay := range []time.Duration{time.Hour, 200 * time.Millisecond, 40 * time.Millisecond, 20 * time.Millisecond, 0} {
		b.Run(fmt.Sprint(delay), func(b *testing.B) {
			var requestCount atomic.Int64
			request := Request{Object: object.Object}
			for range 7 {
				request.Mirrors = append(request.Mirrors, object.startMirror(b, func(writer http.ResponseWriter, request *http.Request, body []byte) {
					requestCount.Add(1)
					wait := time.Duration(float64(20*time.Millisecond) * math.Exp(0.3*rand.NormFloat64()))
					if rand.N(50) == 0 {
						wait += 500 * time.Millisecond
					}
					time.Sleep(wait)
					sendBody(writer, request, body)
				}).Mirror)
			}
			downloader := newTestDownloader(b, Options{HedgeDelay: delay})
			var milliseconds []float64
			for b.Loop() {
				var reads sync.WaitGroup
				latencies, start := make([]float64, readCount), time.Now()
				for index := range readCount {
					scheduled := start.Add(time.Duration(index) * readInterval)
					time.Sleep(time.Until(scheduled))
					reads.Go(func() {
						if _, err := downloader.Read(b.Context(), request, io.Discard); err != nil {
							b.Error(err)
						}
						latencies[index] = time.Since(scheduled).Seconds() * 1000
					})
				}
				reads.Wait()
				milliseconds = append(milliseconds, latencies...)
			}
			slices.Sort(milliseconds)
			b.ReportMetric(milliseconds[len(milliseconds)/2], "p50-ms")
			b.ReportMetric(milliseconds[len(milliseconds)*99/100], "p99-ms")
			b.ReportMetric(100*(float64(requestCount.Load())/float64(len(milliseconds))-1), "extra-%")
		})
	}
}
