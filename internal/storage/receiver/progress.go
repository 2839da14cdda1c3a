package receiver

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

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

// uploadBody fails an upload that makes too little progress. It counts only the time spent
// waiting for the publisher, so a slow disk on this side does not end the upload.
type uploadBody struct {
	source     io.Reader
	controller *http.ResponseController
	// byteCount and waitDuration are totals since the last uploadProgressBytes arrived.
	byteCount    int
	waitDuration time.Duration
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	start := time.Now()
	_ = b.controller.SetReadDeadline(start.Add(uploadProgressTimeout - b.waitDuration)) // Not every server has deadlines.
	byteCount, err := b.source.Read(buffer)
	b.byteCount, b.waitDuration = b.byteCount+byteCount, b.waitDuration+time.Since(start)
	if b.byteCount >= uploadProgressBytes {
		b.byteCount, b.waitDuration = 0, 0
	}
	if err != nil && !errors.Is(err, io.EOF) {
		err = newUploadError(http.StatusBadRequest, "read upload: %w", err)
	}
	return byteCount, err
}
