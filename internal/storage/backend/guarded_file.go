package backend

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
)

// maxPooledBytes is the largest read or write that needs no allocation.
const maxPooledBytes = 1 << 20

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// guardedFile is a file of a guard.
type guardedFile struct {
	file  File
	guard *guard
}

// GetOSFile returns the descriptor of file, whose operations have no timeout. It is nil under a test's [FileSystem].
func GetOSFile(file File) *os.File {
	if guarded, ok := file.(*guardedFile); ok {
		file = guarded.file
	}
	descriptor, _ := file.(*os.File)
	return descriptor
}

// transfer runs operation on a private buffer, which an abandoned one keeps. It copies input to it before, and it to output after.
func (f *guardedFile) transfer(input, output []byte, operation func(buffer []byte) (int, error)) (int, error) {
	pooled, size := bufferPool.Get().(*[]byte), len(input)+len(output)
	buffer := slices.Grow((*pooled)[:0], size)[:size]
	copy(buffer, input)
	byteCount, err := runGuarded(f.guard, f.guard.timeout, func() (int, error) { return operation(buffer) })
	copy(output, buffer[:byteCount])
	if f.guard.ended.Err() == nil && size <= maxPooledBytes {
		*pooled = buffer
		bufferPool.Put(pooled)
	}
	return byteCount, err
}

func (f *guardedFile) ReadAt(output []byte, offset int64) (int, error) {
	if file, ok := f.file.(*os.File); ok && offset >= 0 && f.guard.ended.Err() == nil && readCached(file, output, offset) {
		return len(output), nil
	}
	return f.transfer(nil, output, func(buffer []byte) (int, error) { return f.file.ReadAt(buffer, offset) })
}

func (f *guardedFile) WriteAt(input []byte, offset int64) (int, error) {
	return f.transfer(input, nil, func(buffer []byte) (int, error) { return f.file.WriteAt(buffer, offset) })
}

func (f *guardedFile) Write(input []byte) (int, error) { return f.transfer(input, nil, f.file.Write) }

func (f *guardedFile) Stat() (fs.FileInfo, error) {
	return runGuarded(f.guard, f.guard.timeout, f.file.Stat)
}

func (f *guardedFile) Sync() error {
	return f.guard.run(syncTimeoutFactor*f.guard.timeout, f.file.Sync)
}

func (f *guardedFile) Truncate(size int64) error {
	return f.guard.run(f.guard.timeout, func() error { return Truncate(f.file, size) })
}

// Close also closes the descriptor after the guard has ended, so that the disk can be unmounted.
func (f *guardedFile) Close() error {
	err := f.guard.run(f.guard.timeout, f.file.Close)
	if errors.Is(err, ErrUnmounted) {
		go func() { _ = f.file.Close() }() // It may block, or be the second call.
	}
	return err
}
