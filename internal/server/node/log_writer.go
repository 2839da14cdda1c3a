package node

import (
	"bytes"
	"io"
	"time"
)

// logWriteTimeout is how long a service waits for the log's output to take one line.
const logWriteTimeout = time.Second

// logWriter drops lines while a write to output is overdue, so that a blocked pipe does not stop
// the services. It is not safe for concurrent use: a log handler serializes its writes.
type logWriter struct {
	output io.Writer
	// overdue is closed when the write that exceeded logWriteTimeout ends. It is nil if there is none.
	overdue chan struct{}
}

func (w *logWriter) Write(line []byte) (int, error) {
	if w.overdue != nil {
		select {
		case <-w.overdue:
			w.overdue = nil
		default:
			return len(line), nil
		}
	}
	written, copied := make(chan struct{}), bytes.Clone(line)
	go func() {
		defer close(written)
		_, _ = w.output.Write(copied) // There is nowhere to report a failure of the log.
	}()
	select {
	case <-written:
	case <-time.After(logWriteTimeout):
		w.overdue = written
	}
	return len(line), nil
}
