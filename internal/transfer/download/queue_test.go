package download

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestSmallObjectsShareRequestsToAllTheirHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		objects, mirrors := mesh.addObjects(3000, 1000), []*pipeMirror{mesh.addMirror(sendBody), mesh.addMirror(sendChunked)}
		if failures := mesh.fetchAll(mesh.startQueue(Options{}), objects, nil); len(failures) > 0 {
			t.Fatal(failures)
		}
		for index, mirror := range mirrors {
			if actual := mirror.requestCount.Load(); actual < 1 || actual > 200 {
				t.Errorf("mirror index=%d got requestCount=%d for 3,000 objects, expected 1 to 200", index, actual)
			}
		}
	})
}

func TestFaultyHolderCostsAQueueOnlyTime(t *testing.T) {
	for name, respond := range map[string]behavior{
		"wrong last byte": flipLastByte, "wrong first byte": flipFirstByte, "shifted": shiftByOneGroup, "advertisement": sendAdvertisement,
		"truncated": truncateBody, "trickling": trickleBody, "silent": neverRespond, "retired": sendStatus(http.StatusGone),
		"busy":   sendStatus(http.StatusServiceUnavailable, "Retry-After", "1", LoadHeader, "5000000,1"),
		"capped": sendStatus(http.StatusTooManyRequests, "Retry-After", "86400"), "starting": sendStatus(http.StatusServiceUnavailable),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mesh := newPipeMesh(t)
				objects, large, faulty := mesh.addObjects(1000, 3000), mesh.addObjects(1, 6*PieceSize+5)[0], mesh.addMirror(respond)
				mesh.addMirror(sendBody)
				queue, startedAt := mesh.startQueue(Options{}), time.Now()
				if failures := mesh.fetchAll(queue, objects, nil); len(failures) > 0 {
					t.Fatal(failures)
				}
				actual := &memoryFile{data: make([]byte, large.Size)}
				if _, err := queue.ReadAt(Request{Object: large.Object, Mirrors: mesh.mirrors}, actual); err != nil || !bytes.Equal(actual.data, large.data) {
					t.Errorf("ReadAt = %v, expected the object", err)
				}
				if elapsed, count := time.Since(startedAt), faulty.requestCount.Load(); elapsed > 5*time.Second || count == 0 || count > 100 {
					t.Errorf("elapsed=%v with requestCount=%d to the faulty mirror, expected at most 5s and 1 to 100", elapsed, count)
				}
			})
		})
	}
}

func TestWrongBytesInABatchAreReportedForTheirObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		objects := mesh.addObjects(5, 100)
		mesh.addMirror(sendBody)
		objects[2].data[0] ^= 1
		var reported sync.Map
		failures := mesh.fetchAll(mesh.startQueue(Options{OnWrongBytes: func(_ Mirror, object content.Object, _ int64) { reported.Store(object.ID, true) }}), objects, nil)
		for index, object := range objects {
			if _, isReported := reported.Load(object.ID); isReported != (index == 2) || errors.Is(failures[object.ID], ErrVerification) != isReported {
				t.Errorf("object index=%d: isReported=%v with error %v, expected both only for index=2", index, isReported, failures[object.ID])
			}
		}
	})
}

func TestProxyThatRefusesBatchesStillServesObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		mesh.addMirror(func(writer http.ResponseWriter, request *http.Request, body []byte) {
			if request.URL.Path == BatchRoute {
				writer.WriteHeader(http.StatusRequestURITooLong)
				return
			}
			sendBody(writer, request, body)
		})
		queue := mesh.startQueue(Options{})
		if failures := mesh.fetchAll(queue, mesh.addObjects(300, 100), nil); len(failures) > 0 || queue.downloader.IsDown(mesh.mirrors[0].URL) {
			t.Fatal(failures)
		}
	})
}

func TestObjectThatNobodyHasFailsAloneAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		missing := newTestObject(5)
		objects := append([]*testObject{missing}, mesh.addObjects(1000, 1000)...)
		for parity := range byte(2) {
			mesh.addMirror(sendBody).holds = func(id content.ID) bool { return id[0]%2 == parity }
		}
		mesh.addMirror(neverRespond)
		startedAt, elapsed := time.Now(), make([]time.Duration, len(objects))
		failures := mesh.fetchAll(mesh.startQueue(Options{}), objects, func(index int) { elapsed[index] = time.Since(startedAt) })
		if len(failures) != 1 || !errors.Is(failures[missing.ID], ErrUnavailable) || elapsed[0] > time.Minute || slices.Max(elapsed[1:]) > 5*time.Second {
			t.Errorf("failures=%v after %v, and the others after %v; expected one within 1m, and the others within 5s", failures, elapsed[0], slices.Max(elapsed[1:]))
		}
	})
}

func TestQueueOutlastsAnOutageUpToItsTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		dialError  error
		duration   time.Duration
		isComplete bool
	}{
		"changed address": {nil, 0, true}, "no route": {syscall.ENETUNREACH, 5 * time.Minute, true},
		"dropped packets": {syscall.ETIMEDOUT, 5 * time.Minute, true}, "too long": {syscall.ENETUNREACH, time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mesh := newPipeMesh(t)
				objects, large := mesh.addObjects(3000, 3000), mesh.addObjects(1, 20*PieceSize)[0]
				mesh.addMirror(sendBody)
				mesh.addMirror(sendBody)
				queue, startedAt, actual := mesh.startQueue(Options{}), time.Now(), &memoryFile{data: make([]byte, large.Size)}
				end := time.AfterFunc(test.duration, func() { mesh.dialError.Store(nil) })
				defer end.Stop()
				var failures map[content.ID]error
				var fetches sync.WaitGroup
				startOutage := sync.OnceFunc(func() {
					if mesh.generation.Add(1); test.dialError != nil {
						mesh.dialError.Store(&test.dialError)
					}
				})
				fetches.Go(func() { failures = mesh.fetchAll(queue, objects, func(int) { startOutage() }) })
				_, err := queue.ReadAt(Request{Object: large.Object, Mirrors: mesh.mirrors}, actual)
				fetches.Wait()
				if isComplete := err == nil && len(failures) == 0 && bytes.Equal(actual.data, large.data); isComplete != test.isComplete {
					t.Errorf("ReadAt = %v beside failureCount=%d, expected isComplete=%v", err, len(failures), test.isComplete)
				}
				if err := queue.CheckOutage(); (err == nil) != test.isComplete {
					t.Errorf("CheckOutage = %v, expected an error only after the timeout", err)
				}
				if elapsed, expected := time.Since(startedAt), min(test.duration, queue.options.OutageTimeout); elapsed < expected || elapsed > expected+30*time.Second {
					t.Errorf("elapsed=%v, expected up to 30s more than %v", elapsed, expected)
				}
			})
		})
	}
}

func TestSlowPieceDelaysNoLaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		object, offset := mesh.addObjects(1, 24*PieceSize)[0], int64(100)
		mesh.addMirror(sendBody)
		lastWritten := make(chan struct{})
		actual := &memoryFile{data: make([]byte, object.Size), onWrite: func(writeOffset int64) error {
			switch writeOffset {
			case offset:
				<-lastWritten
			case object.Size - PieceSize:
				close(lastWritten)
			}
			return nil
		}}
		prefixBytes, err := mesh.startQueue(Options{}).ReadAt(Request{Object: object.Object, Offset: offset, Mirrors: mesh.mirrors}, actual)
		if expected := append(make([]byte, offset), object.data[offset:]...); err != nil || prefixBytes != object.Size-offset || !bytes.Equal(actual.data, expected) {
			t.Errorf("ReadAt = %d, %v, expected the bytes from offset=%d", prefixBytes, err, offset)
		}
	})
}

func TestFailedWriteReportsTheCompletePrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		object := mesh.addObjects(1, 20*PieceSize)[0]
		mesh.addMirror(sendBody)
		actual := &memoryFile{data: make([]byte, object.Size), onWrite: func(offset int64) error {
			return map[int64]error{3 * PieceSize: syscall.ENOSPC}[offset]
		}}
		prefixBytes, err := mesh.startQueue(Options{}).ReadAt(Request{Object: object.Object, Mirrors: mesh.mirrors}, actual)
		if prefixBytes != 3*PieceSize || !errors.Is(err, syscall.ENOSPC) || !bytes.Equal(actual.data[:prefixBytes], object.data[:prefixBytes]) {
			t.Errorf("ReadAt = %d, %v, expected three pieces and ENOSPC", prefixBytes, err)
		}
	})
}

func TestQueuePausesUntilItsResultsAreReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		object, count := mesh.addObjects(1, PieceSize)[0], 200
		mesh.addMirror(sendBody)
		queue, results := mesh.startQueue(Options{}), make(chan *Fetched, count)
		for range count {
			queue.Fetch(Request{Object: object.Object, Mirrors: mesh.mirrors}, false, func(fetched *Fetched) { results <- fetched })
		}
		time.Sleep(time.Minute)
		if actual := len(results) * PieceSize; actual < maxHeldBytes || actual > 3*maxHeldBytes {
			t.Errorf("byteCount=%d wait for the consumer, expected 1 to 3 times %d", actual, maxHeldBytes)
		}
		for range count {
			(<-results).Release()
		}
	})
}

func TestNewQueueGetsAShareOfABusyLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		large, objects := mesh.addObjects(1, PieceSize)[0], mesh.addObjects(20, PieceSize/2)
		link := rate.NewLimiter(10*PieceSize, 2*PieceSize)
		mesh.addMirror(func(writer http.ResponseWriter, request *http.Request, body []byte) {
			for part := range slices.Chunk(body, 64<<10) {
				if writer.(http.Flusher).Flush(); link.WaitN(request.Context(), len(part)) == nil {
					_, _ = writer.Write(part)
				}
			}
		})
		first := mesh.startQueue(Options{})
		for range 300 {
			first.Fetch(Request{Object: large.Object, Mirrors: mesh.mirrors}, false, (*Fetched).Release)
		}
		time.Sleep(time.Second)
		second, startedAt := first.downloader.StartQueue(t.Context(), QueueOptions{}), time.Now()
		defer second.Close()
		if failures := mesh.fetchAll(second, objects, nil); len(failures) > 0 || time.Since(startedAt) > 8*time.Second {
			t.Errorf("failures=%v after %v, expected none within 8s of the first queue's 30s", failures, time.Since(startedAt))
		}
	})
}

func TestSmallReadDoesNotWaitForAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mesh := newPipeMesh(t)
		large, small := mesh.addObjects(1, PieceSize)[0], mesh.addObjects(1, 100)[0]
		var receivedCount atomic.Int64
		mesh.addMirror(func(writer http.ResponseWriter, _ *http.Request, body []byte) {
			if writer.(http.Flusher).Flush(); len(body) > PieceSize {
				time.Sleep(200 * time.Millisecond)
			}
			_, _ = writer.Write(body)
		})
		queue := mesh.startQueue(Options{})
		for range 100 {
			queue.Fetch(Request{Object: large.Object, Mirrors: mesh.mirrors}, false, func(*Fetched) { receivedCount.Add(1) })
		}
		time.Sleep(5 * time.Millisecond)
		startedAt := time.Now()
		expectRead(t, queue.downloader, small, Request{Mirrors: mesh.mirrors})
		if elapsed := time.Since(startedAt); elapsed > pipeRoundTrip || receivedCount.Load() > 0 {
			t.Errorf("elapsed=%v after receivedCount=%d pieces of the queue, expected one round trip", elapsed, receivedCount.Load())
		}
	})
}
