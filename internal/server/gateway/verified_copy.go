package gateway

import (
	"os"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// maxMemoryFiles bounds the descriptors of a process's verified copies.
const maxMemoryFiles = 2048

var memoryFileCount atomic.Int32

// verifiedCopy is verified bytes in memory that only this process writes. It is
// immutable once it is in the cache, so later damage on disk cannot reach it.
// A large copy is an anonymous file, which sendfile sends without copying it.
type verifiedCopy struct {
	data   []byte
	file   *os.File
	length int64
}

func newVerifiedCopy(length int64) *verifiedCopy {
	created := &verifiedCopy{length: length}
	if length > content.GroupSize && memoryFileCount.Load() < maxMemoryFiles {
		created.file = createMemoryFile()
	}
	if created.file != nil {
		memoryFileCount.Add(1)
	} else {
		created.data = make([]byte, 0, length)
	}
	return created
}

func (c *verifiedCopy) Write(data []byte) (int, error) {
	if c.file != nil {
		return c.file.Write(data)
	}
	c.data = append(c.data, data...)
	return len(data), nil
}

func (c *verifiedCopy) Close() error {
	if c.file == nil {
		return nil
	}
	memoryFileCount.Add(-1)
	return c.file.Close()
}

func (c *verifiedCopy) send(output exchange, selected byteRange) error {
	if c.file != nil {
		return output.writeFile(c.file, selected.offset, selected.length)
	}
	_, err := output.Write(c.data[selected.offset:][:selected.length])
	return err
}
