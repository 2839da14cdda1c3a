package httpserver

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
)

// maxCoalescedBytes bounds the buffer in which a header and the start of its body are
// joined, so that the two take one system call. It has room for the common range of 64 KiB.
const maxCoalescedBytes = 128 << 10

// statusLineSpace is left free before the fields, because the status comes last.
const statusLineSpace = 64

// outputBuffer holds a header and the proof of 1 MiB.
type outputBuffer [5 << 10]byte

var outputPool = sync.Pool{New: func() any { return new(outputBuffer) }}

var errBodyTooLong = errors.New("the body exceeds its Content-Length")

// responseWriter sends HTTP/1.1 responses. The header leaves with the first
// bytes of the body, in one system call.
type responseWriter struct {
	// stream is the socket, or TLS on top of it.
	stream net.Conn
	// fileSender is nil if stream cannot send from a file.
	fileSender *limits.Socket
	memory     *bandwidth.Memory

	storage *outputBuffer
	// pending is the unsent output.
	pending         []byte
	isBodyOmitted   bool
	hasWritten      bool
	remainingBytes  int64
	err             error
	startedAt       time.Time
	writeDeadlineAt time.Time
}

func newResponseWriter(socket *limits.Socket, tlsConfig *tls.Config, memory *bandwidth.Memory) responseWriter {
	w := responseWriter{stream: socket, memory: memory}
	if tlsConfig != nil {
		w.stream = tls.Server(socket, tlsConfig)
	} else if socket.CanSendFile() {
		w.fileSender = socket
	}
	return w
}

func (w *responseWriter) beginResponse(now time.Time, isBodyOmitted bool) {
	w.storage = outputPool.Get().(*outputBuffer)
	w.pending, w.isBodyOmitted, w.startedAt, w.hasWritten = w.storage[:statusLineSpace], isBodyOmitted, now, false
	w.remainingBytes = -1
}

// finishResponse reports whether the response was complete and is sent.
func (w *responseWriter) finishResponse() bool {
	if w.remainingBytes >= 0 {
		w.Flush()
	}
	w.releasePending()
	return w.err == nil && w.remainingBytes == 0
}

// releasePending keeps a long response from holding the buffer of its header.
func (w *responseWriter) releasePending() {
	if w.storage != nil {
		outputPool.Put(w.storage)
	}
	w.storage, w.pending = nil, nil
}

func (w *responseWriter) GetDate() time.Time { return w.startedAt }

func (w *responseWriter) AddHeader(name, value string) {
	w.pending = append(append(append(append(w.pending, name...), ": "...), value...), "\r\n"...)
}

func (w *responseWriter) WriteHeader(status int, contentLength int64) {
	w.AddHeader("Date", formatDate(w.startedAt))
	if contentLength >= 0 {
		w.pending = append(strconv.AppendInt(append(w.pending, "Content-Length: "...), contentLength, 10), "\r\n"...)
	}
	w.pending = append(w.pending, "\r\n"...)
	var storage [statusLineSpace]byte
	line := strconv.AppendInt(append(storage[:0], "HTTP/1.1 "...), int64(status), 10)
	line = append(append(append(line, ' '), http.StatusText(status)...), "\r\n"...)
	w.pending = w.pending[statusLineSpace-len(line):]
	copy(w.pending, line)
	w.remainingBytes = max(contentLength, 0)
	if w.isBodyOmitted {
		w.remainingBytes = 0
	}
}

func (w *responseWriter) BufferBody(data []byte) {
	w.pending = append(w.pending, data...)
	w.remainingBytes -= int64(len(data))
}

func (w *responseWriter) Flush() {
	if len(w.pending) > 0 {
		_, _ = w.Write(nil) // It sets w.err.
	}
}

// prepareWrite accounts for length bytes of the body, and reports whether they may be sent.
func (w *responseWriter) prepareWrite(length int64) bool {
	w.remainingBytes -= length
	if w.remainingBytes < 0 && w.err == nil {
		w.err = errBodyTooLong
	}
	now := w.startedAt
	if w.hasWritten {
		now = time.Now()
	}
	w.hasWritten = true
	if w.err == nil && now.Sub(w.writeDeadlineAt) > writeTimeout/deadlineSlackDivisor {
		w.writeDeadlineAt, w.err = now, w.stream.SetWriteDeadline(time.Now().Add(writeTimeout))
	}
	return w.err == nil
}

func (w *responseWriter) Write(data []byte) (int, error) {
	switch {
	case !w.prepareWrite(int64(len(data))):
	case len(w.pending) == 0:
		_, w.err = w.stream.Write(data)
	default:
		w.err = w.writeWithPending(data)
	}
	w.releasePending()
	if w.err != nil {
		return 0, w.err
	}
	return len(data), nil
}

func (w *responseWriter) writeWithPending(data []byte) error {
	block := w.memory.GetBuffer(int64(min(len(w.pending)+len(data), maxCoalescedBytes)))
	count := min(len(data), max(len(*block)-len(w.pending), 0))
	joined := append((*block)[:0], w.pending...)
	_, err := w.stream.Write(append(joined, data[:count]...))
	w.memory.PutBuffer(block)
	if err == nil && count < len(data) {
		_, err = w.stream.Write(data[count:])
	}
	return err
}

func (w *responseWriter) WriteFile(file *os.File, offset, length int64) error {
	if w.fileSender == nil || length <= maxCopiedFileBytes {
		return copyFile(w, w.memory, file, offset, length)
	}
	if w.prepareWrite(length) {
		w.err = w.fileSender.SendFile(w.pending, file, offset, length)
	}
	w.releasePending()
	return w.err
}

// maxCopiedFileBytes is the size up to which reading a file costs less than sendfile.
const maxCopiedFileBytes = 8 << 10

type formattedDate struct {
	unixSeconds int64
	text        string
}

var lastDate atomic.Pointer[formattedDate]

// formatDate formats each second once.
func formatDate(now time.Time) string {
	last := lastDate.Load()
	if last == nil || last.unixSeconds != now.Unix() {
		last = &formattedDate{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}
