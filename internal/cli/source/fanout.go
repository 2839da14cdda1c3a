package source

import (
	"context"
	"errors"
	"io"
	"sync"
)

const (
	// blockBytes is the size of one read. It fits in a core's cache.
	blockBytes = 256 << 10
	// queuedBlockCount blocks may wait for a consumer, which reads one more while the next is filled.
	queuedBlockCount = 4
	ringBlockCount   = queuedBlockCount + 2
)

var blockPool = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// consumer reads some or all of the bytes of a file.
type consumer func(io.Reader) error

// fanOut reads contents once, to its end, and gives its bytes to each consumer in a goroutine of its own.
func fanOut(ctx context.Context, contents io.Reader, consumers []consumer) (byteCount int64, err error) {
	var ring [ringBlockCount]*[blockBytes]byte
	for index := range ring {
		ring[index], _ = blockPool.Get().(*[blockBytes]byte)
		defer blockPool.Put(ring[index])
	}
	var running sync.WaitGroup
	queues, errs := make([]chan []byte, len(consumers)), make([]error, len(consumers))
	for index, consume := range consumers {
		queues[index] = make(chan []byte, queuedBlockCount)
		running.Go(func() {
			reader := &blockReader{queue: queues[index]}
			errs[index] = consume(reader)
			_, _ = reader.WriteTo(io.Discard) // It never fails.
		})
	}
	for index, count := 0, blockBytes; count == blockBytes && err == nil; index++ {
		block := ring[index%ringBlockCount]
		if count, err = readBlock(contents, block); err == nil {
			byteCount, err = byteCount+int64(count), context.Cause(ctx)
		}
		for _, queue := range queues {
			queue <- block[:count]
		}
	}
	for _, queue := range queues {
		close(queue)
	}
	running.Wait()
	return byteCount, errors.Join(append(errs, err)...)
}

// readBlock fills block, unless contents ends first.
func readBlock(contents io.Reader, block *[blockBytes]byte) (count int, err error) {
	for count < blockBytes && err == nil {
		var readCount int
		readCount, err = contents.Read(block[count:])
		count += readCount
	}
	if err == io.EOF { // A wrapped io.EOF is the failure of a connection.
		err = nil
	}
	return count, err
}

// blockReader reads the blocks of a queue. It is done with one when it takes the next.
type blockReader struct {
	queue  <-chan []byte
	unread []byte
}

func (r *blockReader) Read(buffer []byte) (int, error) {
	for len(r.unread) == 0 {
		var isOpen bool
		if r.unread, isOpen = <-r.queue; !isOpen {
			return 0, io.EOF
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// WriteTo spares [io.Copy] a buffer.
func (r *blockReader) WriteTo(writer io.Writer) (byteCount int64, _ error) {
	for isOpen := true; isOpen; r.unread, isOpen = <-r.queue {
		count, err := writer.Write(r.unread)
		if byteCount += int64(count); err != nil {
			return byteCount, err
		}
	}
	return byteCount, nil
}
