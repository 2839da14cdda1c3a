package holdings

import (
	"io"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// countingReader counts the bytes of an upload's body.
type countingReader struct {
	source    io.Reader
	byteCount atomic.Int64
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.byteCount.Add(int64(byteCount))
	return byteCount, err
}

// uploadRegistry holds the bodies of the uploads that have a slot, by [protocol.UploadIDParameter].
type uploadRegistry struct{ bodies sync.Map }

// addBody returns the function that removes body again.
func (r *uploadRegistry) addBody(id string, body *countingReader) (remove func()) {
	if id != "" && len(id) <= protocol.MaxUploadIDLength {
		r.bodies.Store(id, body)
	}
	return func() { r.bodies.CompareAndDelete(id, body) }
}

func (r *uploadRegistry) getByteCount(id string) int64 {
	if body, isRunning := r.bodies.Load(id); isRunning {
		return body.(*countingReader).byteCount.Load()
	}
	return 0
}
