// Package appendlog stores an in-memory value as a file of lines: a snapshot, followed by the changes since.
//
// Invariant: a file is at most twice its last snapshot plus 256 KiB. A crash of the process loses no appended line.
// Appends are not synced, so a power loss may lose or damage the last lines.
package appendlog

import (
	"bytes"
	"errors"
	"io/fs"
	"iter"
	"os"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

const (
	slackBytes = 256 << 10
	// retryDelay keeps a full disk from getting a snapshot with every change.
	retryDelay = time.Minute
)

// ReadLines returns the complete lines of path, without their line feeds. An absent file has none.
// The caller skips the lines that it cannot parse.
func ReadLines(path string) (iter.Seq[[]byte], error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return bytes.FieldsFuncSeq(data[:bytes.LastIndexByte(data, '\n')+1], func(character rune) bool { return character == '\n' }), nil
}

// Writer writes one file. It never creates a directory. It is not safe for concurrent use.
type Writer struct {
	Path string
	// remainingBytes may be appended before the next snapshot. It is 0 while the end of the file is unknown.
	remainingBytes int
	err            error
	failedAt       time.Time
}

// Append adds lines, or replaces the file by the result of encodeSnapshot, which includes their effect.
// After an error the next successful call writes a snapshot, so it loses nothing.
func (w *Writer) Append(lines []byte, encodeSnapshot func() []byte) error {
	if w.err != nil && time.Since(w.failedAt) < retryDelay {
		return w.err
	}
	if len(lines) < w.remainingBytes {
		w.err, w.remainingBytes = appendToFile(w.Path, lines), w.remainingBytes-len(lines)
	} else {
		snapshot := encodeSnapshot()
		w.err, w.remainingBytes = durable.WriteFile(w.Path, snapshot, 0o644), len(snapshot)+slackBytes
	}
	if w.err != nil {
		w.failedAt, w.remainingBytes = time.Now(), 0
	}
	return w.err
}

func appendToFile(path string, lines []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Close())
}
