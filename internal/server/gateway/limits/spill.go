package limits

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

// SpillStore keeps responses for which there is no memory in unlinked files. It is safe for concurrent use.
type SpillStore struct {
	// directory is empty if there is none. Its parent must exist.
	directory string
	// getSpareBytes is nil if only maxSpilledBytes applies.
	getSpareBytes func() int64
	// TrimCache makes the cache yield the space that has been charged.
	TrimCache func()
	budget    *byteBudget
	writes    *semaphore.Weighted
}

// NewSpillStore returns a store whose TrimCache has yet to be set.
func NewSpillStore(directory string, getSpareBytes func() int64) *SpillStore {
	return &SpillStore{
		directory: directory, getSpareBytes: getSpareBytes,
		budget: newByteBudget(0, 0, responseStallTimeout), writes: semaphore.NewWeighted(maxSpillWriteBytes),
	}
}

// GetCacheSpareBytes returns the spare space that no response uses.
func (s *SpillStore) GetCacheSpareBytes() int64 {
	return max(0, s.getSpareBytes()-s.budget.getTotalBytes())
}

// spillBody copies data to a file that is charged to socket. Its errors wrap ErrResponseMemoryFull.
func (s *SpillStore) spillBody(socket *Socket, data []byte) (Body, error) {
	length, limit := int64(len(data)), int64(maxSpilledBytes)
	if s.getSpareBytes != nil {
		limit = min(limit, s.getSpareBytes()/spareSpaceDivisor)
	}
	writeBytes := min(length, maxSpillWriteBytes)
	if s.directory == "" || length > limit || !s.writes.TryAcquire(writeBytes) {
		return Body{}, ErrResponseMemoryFull
	}
	defer s.writes.Release(writeBytes)
	s.budget.setLimit(limit, limit/spillReserveDivisor)
	if !s.budget.setCharge(socket, length) {
		return Body{}, ErrResponseMemoryFull
	}
	s.TrimCache()
	body := Body{Length: length, socket: socket}
	if err := body.writeFile(s.directory, data); err != nil {
		body.Release()
		return Body{}, fmt.Errorf("%w, and a temporary file failed", ErrResponseMemoryFull) // err names a local path.
	}
	return body, nil
}

// Body is a response body that is charged to its connection, in Data or else in File.
type Body struct {
	Data   []byte
	Length int64
	// socket is nil unless the body is spilled.
	socket *Socket
	File   *os.File
	// isLinked is set where an open file cannot be removed.
	isLinked bool
}

// RetainBody charges data to the response budget, or else copies it to a file. The caller must
// drop its reference to data, and call Release.
func (s *Socket) RetainBody(data []byte) (Body, error) {
	err := s.ChargeResponse(len(data))
	if errors.Is(err, ErrResponseMemoryFull) {
		return s.table.spills.spillBody(s, data)
	}
	return Body{Data: data, Length: int64(len(data))}, err
}

func (b *Body) writeFile(directory string, data []byte) (err error) {
	if err := os.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	b.File, err = os.CreateTemp(directory, ".response-*")
	if err != nil {
		return err
	}
	b.isLinked = os.Remove(b.File.Name()) != nil
	_, err = b.File.Write(data)
	return err
}

// RecordProgress keeps a body in a file from yielding as a stalled one.
func (b *Body) RecordProgress() { b.socket.table.spills.budget.setCharge(b.socket, b.Length) }

// Release may be called repeatedly.
func (b *Body) Release() {
	if b.File != nil {
		_ = b.File.Close() // Its contents are no longer needed.
	}
	if b.isLinked {
		_ = os.Remove(b.File.Name())
	}
	if b.socket != nil {
		b.socket.table.spills.budget.setCharge(b.socket, 0)
	}
	*b = Body{}
}
