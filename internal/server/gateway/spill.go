package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sync/semaphore"
)

const (
	// maxSpilledBytes bounds the sum of the responses that are sent from temporary files.
	maxSpilledBytes = 1 << 30
	// They use at most this fraction of the cache's spare space, and keep this fraction of their limit for /v1.
	spareSpaceDivisor, spillReserveDivisor = 2, 4
	// maxSpillWriteBytes bounds the responses that are being written to a file, as on a stalled file system.
	maxSpillWriteBytes = 32 << 20
)

// spillStore keeps responses for which there is no memory in unlinked files. It is safe for concurrent use.
type spillStore struct {
	// directory is empty if there is none. Its parent must exist.
	directory string
	// getSpareBytes is nil if only maxSpilledBytes applies.
	getSpareBytes func() int64
	// trimCache makes the cache yield the space that has been charged.
	trimCache func()
	budget    *byteBudget
	writes    *semaphore.Weighted
}

func newSpillStore(directory string, getSpareBytes func() int64) *spillStore {
	return &spillStore{
		directory: directory, getSpareBytes: getSpareBytes,
		budget: newByteBudget(0, 0, responseStallTimeout), writes: semaphore.NewWeighted(maxSpillWriteBytes),
	}
}

// getCacheSpareBytes returns the spare space that no response uses.
func (s *spillStore) getCacheSpareBytes() int64 {
	return max(0, s.getSpareBytes()-s.budget.getTotalBytes())
}

// spillBody copies data to a file that is charged to socket. Its errors wrap errResponseMemoryFull.
func (s *spillStore) spillBody(socket *clientSocket, data []byte) (retainedBody, error) {
	length, limit := int64(len(data)), int64(maxSpilledBytes)
	if s.getSpareBytes != nil {
		limit = min(limit, s.getSpareBytes()/spareSpaceDivisor)
	}
	writeBytes := min(length, maxSpillWriteBytes)
	if s.directory == "" || length > limit || !s.writes.TryAcquire(writeBytes) {
		return retainedBody{}, errResponseMemoryFull
	}
	defer s.writes.Release(writeBytes)
	s.budget.setLimit(limit, limit/spillReserveDivisor)
	if !s.budget.setCharge(socket, length) {
		return retainedBody{}, errResponseMemoryFull
	}
	s.trimCache()
	body := retainedBody{length: length, socket: socket}
	if err := body.writeFile(s.directory, data); err != nil {
		body.release()
		return retainedBody{}, fmt.Errorf("%w, and a temporary file failed", errResponseMemoryFull) // err names a local path.
	}
	return body, nil
}

// retainedBody is a response body that is charged to its connection, in data or else in file.
type retainedBody struct {
	data   []byte
	length int64
	// socket is nil unless the body is spilled.
	socket *clientSocket
	file   *os.File
	// isLinked is set where an open file cannot be removed.
	isLinked bool
}

// retainBody charges data to the response budget, or else copies it to a file. The caller must
// drop its reference to data, and call send or release.
func (r *request) retainBody(data []byte) (retainedBody, error) {
	err := r.socket.chargeResponse(len(data))
	if errors.Is(err, errResponseMemoryFull) {
		return r.socket.table.spills.spillBody(r.socket, data)
	}
	return retainedBody{data: data, length: int64(len(data))}, err
}

func (b *retainedBody) writeFile(directory string, data []byte) (err error) {
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	b.file, err = os.CreateTemp(directory, ".response-*")
	if err != nil {
		return err
	}
	b.isLinked = os.Remove(b.file.Name()) != nil
	_, err = b.file.Write(data)
	return err
}

// send writes the body and releases it.
func (b *retainedBody) send(r *request) error {
	defer b.release()
	if b.file == nil {
		_, err := r.Write(b.data)
		return err
	}
	_, err := r.paced.sendParts(b.length, func(offset, length int64) (err error) {
		for end := offset + length; offset < end && err == nil; offset += progressBytes {
			b.socket.table.spills.budget.setCharge(b.socket, b.length)
			err = r.paced.exchange.writeFile(b.file, offset, min(progressBytes, end-offset))
		}
		return err
	})
	if err != nil {
		_ = b.socket.Close() // A body without Content-Length would otherwise look complete.
	}
	return err
}

// release may be called repeatedly.
func (b *retainedBody) release() {
	if b.file != nil {
		_ = b.file.Close() // Its contents are no longer needed.
	}
	if b.isLinked {
		_ = os.Remove(b.file.Name())
	}
	if b.socket != nil {
		b.socket.table.spills.budget.setCharge(b.socket, 0)
	}
	*b = retainedBody{}
}
