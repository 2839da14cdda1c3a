package bridge

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
)

// A frame is one of these kinds, the request's ID and a length, both big-endian 64-bit, and a payload of that length.
const (
	// sizeFrame has no payload. Its length is that of all the data that follows.
	sizeFrame   = 'S'
	dataFrame   = 'D'
	statusFrame = 'E'
	// markFrame has no payload. It precedes the first frame that may depend on an unconfirmed epoch.
	markFrame = 'U'
)

// status ends every response. The zero value means success.
type status struct {
	Code    int    `json:"code"`
	Message string `json:"message,omitempty"`
}

// frameWriter sends each write as one data frame.
type frameWriter struct {
	connection io.Writer
	requestID  uint64
	// isUnconfirmed is asked before each frame. It is nil once the response has its mark.
	isUnconfirmed func() bool
}

func (w *frameWriter) Write(data []byte) (int, error) {
	if err := w.writeFrame(dataFrame, int64(len(data)), data); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (w *frameWriter) writeMarkIfUnconfirmed() error {
	if w.isUnconfirmed == nil || !w.isUnconfirmed() {
		return nil
	}
	w.isUnconfirmed = nil
	return w.writeFrame(markFrame, 0, nil)
}

func (w *frameWriter) writeFrame(kind byte, length int64, payload []byte) error {
	if err := w.writeMarkIfUnconfirmed(); err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint64([]byte{kind}, w.requestID)
	frame := net.Buffers{binary.BigEndian.AppendUint64(header, uint64(length)), payload}
	_, err := frame.WriteTo(w.connection)
	return err
}

// responseWriter joins small writes, because each frame costs the peer two system calls.
type responseWriter struct {
	*bufio.Writer
	frames *frameWriter
}

func newResponseWriter(connection io.Writer) responseWriter {
	frames := &frameWriter{connection: connection}
	return responseWriter{bufio.NewWriterSize(frames, minFrameBytes), frames}
}

func (w responseWriter) writeSize(byteCount int64) error {
	return w.frames.writeFrame(sizeFrame, byteCount, nil)
}

func (w responseWriter) writeStatus(result status) error {
	payload, err := json.Marshal(result)
	if err != nil {
		return err
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return w.frames.writeFrame(statusFrame, int64(len(payload)), payload)
}
