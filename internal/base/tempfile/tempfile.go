// Package tempfile stores data that is too large for memory in TMPDIR.
//
// Invariant: a file has no name where the system permits that, so that even SIGKILL frees its space.
package tempfile

import (
	"bufio"
	"bytes"
	"io"
	"os"
)

// File is an open temporary file.
type File struct {
	*os.File
	hasName bool
}

// Create returns an empty file.
func Create() (File, error) {
	file, err := os.CreateTemp("", "mirrormesh-")
	if err != nil {
		return File{}, err
	}
	return File{File: file, hasName: os.Remove(file.Name()) != nil}, nil
}

// Close deletes the file.
func (f File) Close() error {
	if err := f.File.Close(); err != nil || !f.hasName {
		return err
	}
	return os.Remove(f.Name())
}

// maxResidentBytes bounds the memory of a [Buffer].
const maxResidentBytes = 1 << 20

// Buffer collects bytes, and needs a file only above maxResidentBytes. The zero value is empty.
type Buffer struct {
	// The first fileBytes are in file, and the others in resident.
	file      File
	fileBytes int64
	resident  []byte
	err       error
}

// Write appends data. After an error, every later write and read fails.
func (b *Buffer) Write(data []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.resident = append(b.resident, data...); len(b.resident) < maxResidentBytes {
		return len(data), nil
	}
	if b.file.File == nil {
		b.file, b.err = Create()
	}
	if b.err == nil {
		_, b.err = b.file.WriteAt(b.resident, b.fileBytes)
	}
	b.fileBytes, b.resident = b.fileBytes+int64(len(b.resident)), b.resident[:0]
	return len(data), b.err
}

// NewReader returns the bytes so far. It is valid until the next write.
func (b *Buffer) NewReader() (io.Reader, error) {
	return bufio.NewReader(io.MultiReader(io.NewSectionReader(b.file, 0, b.fileBytes), bytes.NewReader(b.resident))), b.err
}

// Reset empties b, and deletes its file.
func (b *Buffer) Reset() {
	if b.file.File != nil {
		_ = b.file.Close() // Nothing reads it again.
	}
	*b = Buffer{}
}
