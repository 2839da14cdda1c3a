package node

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const (
	// logWriteTimeout is how long a service waits for the log's output to take one line.
	logWriteTimeout = time.Second
	// maxPendingLineCount bounds the lines that wait behind an overdue write. A pause of the process also makes one overdue.
	maxPendingLineCount = 256
)

// logWriter queues lines, and then drops them, while a write to output is overdue, so that a blocked pipe
// does not stop the services. It is not safe for concurrent use: a log handler serializes its writes.
type logWriter struct {
	output       io.Writer
	pendingCount atomic.Int32
	// lastWritten is closed when the newest line has been written.
	lastWritten chan struct{}
}

func (w *logWriter) Write(line []byte) (int, error) {
	overdueCount := w.pendingCount.Load()
	if overdueCount >= maxPendingLineCount {
		return len(line), nil
	}
	previous, written, copied := w.lastWritten, make(chan struct{}), bytes.Clone(line)
	w.lastWritten = written
	w.pendingCount.Add(1)
	go func() {
		defer close(written)
		defer w.pendingCount.Add(-1)
		if overdueCount > 0 {
			<-previous
		}
		_, _ = w.output.Write(copied) // There is nowhere to report a failure of the log.
	}()
	if overdueCount == 0 {
		select {
		case <-written:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(line), nil
}
