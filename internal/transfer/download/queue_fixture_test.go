package download

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const pipeRoundTrip = 20 * time.Millisecond

// pipeMesh is mirrors of many objects on in-memory connections, for a synctest bubble.
type pipeMesh struct {
	t       *testing.T
	objects map[content.ID]*testObject
	mirrors []Mirror
	byHost  map[string]*pipeMirror
	// A connection carries nothing once generation has changed. dialError, if set, ends every dial.
	generation atomic.Int64
	dialError  atomic.Pointer[error]
}

// pipeMirror implements [net.Listener].
type pipeMirror struct {
	respond behavior
	// holds, if set, selects the objects that it has.
	holds        func(content.ID) bool
	accepted     chan net.Conn
	requestCount atomic.Int64
}

func (m *pipeMirror) Accept() (net.Conn, error) {
	if socket, ok := <-m.accepted; ok {
		return socket, nil
	}
	return nil, net.ErrClosed
}

func (m *pipeMirror) Close() error {
	close(m.accepted)
	return nil
}

func (m *pipeMirror) Addr() net.Addr { return new(net.TCPAddr) }

func newPipeMesh(t *testing.T) *pipeMesh {
	return &pipeMesh{t: t, objects: map[content.ID]*testObject{}, byHost: map[string]*pipeMirror{}}
}

// addObjects returns count objects of firstSize and the following sizes.
func (m *pipeMesh) addObjects(count, firstSize int) (objects []*testObject) {
	for index := range count {
		object := newTestObject(firstSize + index)
		m.objects[object.ID], objects = object, append(objects, object)
	}
	return objects
}

func (m *pipeMesh) addMirror(respond behavior) *pipeMirror {
	mirror, host := &pipeMirror{respond: respond, accepted: make(chan net.Conn)}, fmt.Sprintf("mirror-%d.test:80", len(m.mirrors))
	m.byHost[host] = mirror
	m.mirrors = append(m.mirrors, Mirror{ID: signing.GenerateKey().Public(), Operator: len(m.mirrors), URL: "http://" + host, Verified: true, LinkMbit: 1000})
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { m.serve(mirror, writer, request) })}
	go func() { _ = server.Serve(mirror) }()
	m.t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Second) // The handlers end.
	})
	return mirror
}

func (m *pipeMesh) serve(mirror *pipeMirror, writer http.ResponseWriter, request *http.Request) {
	time.Sleep(pipeRoundTrip)
	if request.URL.Path == protocol.EpochRoute {
		mirror.respond(writer, request, []byte("{}"))
		return
	}
	mirror.requestCount.Add(1)
	encodeSpan := func(requested ObjectSpan, hasProof bool) (body []byte) {
		object := m.objects[requested.Object.ID]
		if object == nil || (mirror.holds != nil && !mirror.holds(object.ID)) {
			return nil
		}
		if hasProof {
			body, _ = content.AppendProof(nil, bytes.NewReader(object.tree), object.Size, requested.Span)
		}
		return append(body, object.data[requested.Span.Offset:requested.Span.End()]...)
	}
	var statuses, bodies []byte
	if single, err := ParseObjectQuery(strings.TrimPrefix(request.URL.Path, ObjectsRoute), request.URL.RawQuery); err == nil {
		bodies = encodeSpan(ObjectSpan{single.Object, single.Span}, true)
	}
	batch, _ := ParseBatchQuery(request.URL.RawQuery)
	for _, requested := range batch.Spans {
		body, status := encodeSpan(requested, requested.MeasureProof() > 0), uint16(http.StatusOK)
		if body == nil {
			status = http.StatusNotFound
		}
		statuses, bodies = binary.BigEndian.AppendUint16(statuses, status), append(bodies, body...)
	}
	if statuses == nil && bodies == nil {
		http.NotFound(writer, request)
		return
	}
	mirror.respond(writer, request, append(statuses, bodies...))
}

func (m *pipeMesh) dial(ctx context.Context, _, address string) (net.Conn, error) {
	if err := m.dialError.Load(); err != nil && *err == syscall.ETIMEDOUT { //nolint:errorlint // It is not wrapped.
		<-ctx.Done()
		return nil, ctx.Err()
	} else if err != nil {
		return nil, *err
	}
	near, far := net.Pipe()
	m.byHost[address].accepted <- droppingSocket{far, m.generation.Load(), &m.generation}
	return near, nil
}

func (m *pipeMesh) startQueue(options Options) *Queue {
	options.DialContext = m.dial
	queue := newTestDownloader(m.t, options).StartQueue(m.t.Context(), QueueOptions{OutageTimeout: 10 * time.Minute})
	m.t.Cleanup(queue.Close)
	return queue
}

// fetchAll checks the bytes of each of objects that arrives, and returns the errors of the others. onResult may be nil.
func (m *pipeMesh) fetchAll(queue *Queue, objects []*testObject, onResult func(index int)) map[content.ID]error {
	var results sync.WaitGroup
	var mutex sync.Mutex
	failures := map[content.ID]error{}
	for index, object := range objects {
		results.Add(1)
		queue.Fetch(Request{Object: object.Object, Mirrors: m.mirrors}, false, func(fetched *Fetched) {
			defer results.Done()
			defer fetched.Release()
			var actual bytes.Buffer
			_, err := fetched.WriteTo(&actual)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[object.ID] = err
			} else if !bytes.Equal(actual.Bytes(), object.data) {
				m.t.Errorf("object index=%d has wrong bytes", index)
			}
			if onResult != nil {
				onResult(index)
			}
		})
	}
	results.Wait()
	return failures
}

// memoryFile is an [io.WriterAt] of a fixed size. onWrite may be nil.
type memoryFile struct {
	data    []byte
	onWrite func(offset int64) error
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.onWrite != nil {
		if err := f.onWrite(offset); err != nil {
			return 0, err
		}
	}
	return copy(f.data[offset:], data), nil
}
