package httpserver

import (
	"io"
	"os"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
)

// DeferredBody sends the response header with the first verified byte, so that
// a file with no reachable holder gets a 503 instead of a short 200.
type DeferredBody struct {
	Request     *Request
	WriteHeader func()
	// Preamble is sent before the next write.
	Preamble string
	hasBegun bool
	// isClientGone is set once a write has failed.
	isClientGone bool
}

// Begin sends the header, unless it has been sent, and then Preamble.
func (b *DeferredBody) Begin() {
	if !b.hasBegun {
		b.hasBegun = true
		b.WriteHeader()
	}
	if b.Preamble != "" {
		b.Request.BufferBody([]byte(b.Preamble))
		b.Preamble = ""
	}
}

func (b *DeferredBody) Write(data []byte) (int, error) {
	b.Begin()
	count, err := b.Request.Write(data)
	b.isClientGone = err != nil
	return count, err
}

// Finish returns err if it can still become a status. Otherwise the body
// stays short, which makes the server close the connection.
func (b *DeferredBody) Finish(err error) error {
	if err == nil || !b.hasBegun {
		return err
	}
	if !b.isClientGone && b.Request.Context.Err() == nil {
		b.Request.server.abortedResponses.Inc()
		b.Request.server.config.Logger.Warn("response aborted", "error", err)
	}
	return nil
}

// SendBody writes a result of [limits.Socket.RetainBody], and releases it.
func (r *Request) SendBody(b *limits.Body) error {
	defer b.Release()
	if b.File == nil {
		_, err := r.Write(b.Data)
		return err
	}
	_, err := r.paced.sendParts(b.Length, func(offset, length int64) (err error) {
		for end := offset + length; offset < end && err == nil; offset += limits.ProgressBytes {
			b.RecordProgress()
			err = r.paced.exchange.WriteFile(b.File, offset, min(limits.ProgressBytes, end-offset))
		}
		return err
	})
	if err != nil {
		_ = r.Socket.Close() // A body without Content-Length would otherwise look complete.
	}
	return err
}

// exchange is the seam between the handlers and an HTTP server. The server
// closes the connection if a handler writes less than it announced.
type exchange interface {
	// GetHeader joins the values of a request field, given by its canonical name.
	GetHeader(name string) string
	// GetDate returns a time that is not after the response's Date.
	GetDate() time.Time
	// AddHeader adds a response field. value is free of CR and LF.
	AddHeader(name, value string)
	// WriteHeader ends the response header. A negative contentLength is omitted.
	WriteHeader(status int, contentLength int64)
	// BufferBody adds a short prefix to the next write.
	BufferBody(data []byte)
	// flush sends the header and what is buffered. After a failure, the next write fails.
	Flush()
	io.Writer
	// WriteFile sends part of a file, without a copy where that is possible.
	// It does not use the file's position, so the file may be shared.
	WriteFile(file *os.File, offset, length int64) error
}

// maxCopyBlockBytes is the largest unit in which copyFile reads.
const maxCopyBlockBytes = 64 << 10

// copyFile is WriteFile for a connection without sendfile.
func copyFile(output io.Writer, memory *bandwidth.Memory, file *os.File, offset, length int64) error {
	block := memory.GetBuffer(min(length, maxCopyBlockBytes))
	defer memory.PutBuffer(block)
	blockSize := int64(len(*block))
	for end := offset + length; offset < end; offset += blockSize {
		data := (*block)[:min(blockSize, end-offset)]
		if count, err := file.ReadAt(data, offset); count < len(data) {
			return err
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
	}
	return nil
}
