package upload

import (
	"bytes"
	"errors"
	"io"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestUploadOfAPipeResumesAtItsOffset(t *testing.T) {
	const text = "stored, remaining"
	openPipe := func() (io.ReadCloser, error) {
		reader, writer, err := os.Pipe()
		if err != nil {
			return nil, err
		}
		_, err = writer.WriteString(text)
		return reader, errors.Join(err, writer.Close())
	}
	resumed := &transfer{itemIndexes: []uint32{0}, batch: &collector{}}
	resumed.batch.Items = []Item{{Object: content.DescribeBytes([]byte(text)), Open: openPipe}}
	body := &bodyReader{transfer: resumed, positions: []uint32{0}, offsets: map[uint32]int64{0: 8}}
	buffer := make([]byte, len(text))
	if count, err := body.readItem(buffer); err != nil || string(buffer[:count]) != text[8:] {
		t.Errorf("readItem = %q, %v; expected %q", buffer[:count], err, text[8:])
	}
}

// slowSource has its bytes a second after Prefetch or its first read.
type slowSource struct {
	io.Reader
	readyTime time.Time
	openCount *int
}

func (s *slowSource) Prefetch() {
	if s.readyTime.IsZero() {
		s.readyTime = time.Now().Add(time.Second)
	}
}

func (s *slowSource) Read(buffer []byte) (int, error) {
	s.Prefetch()
	time.Sleep(time.Until(s.readyTime))
	return s.Reader.Read(buffer)
}

func (s *slowSource) Close() error {
	*s.openCount--
	return nil
}

func TestRoundTripsOfRemoteSourcesOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, openCount := &bodyReader{transfer: &transfer{batch: &collector{}}}, 0
		for index := range uint32(200) {
			open := func() (io.ReadCloser, error) {
				openCount++
				return &slowSource{Reader: bytes.NewReader([]byte{byte(index)}), openCount: &openCount}, nil
			}
			body.transfer.batch.Items = append(body.transfer.batch.Items, Item{Object: content.Object{Size: 1}, Open: open})
			body.transfer.itemIndexes, body.positions = append(body.transfer.itemIndexes, index), append(body.positions, index)
		}
		startTime, buffer := time.Now(), make([]byte, 1)
		for index := range byte(3 * maxPrefetchCount) {
			if _, err := body.readItem(buffer); err != nil || buffer[0] != index || openCount > maxPrefetchCount {
				t.Fatalf("index=%d: readItem = %v, %v with openCount=%d", index, buffer, err, openCount)
			}
		}
		if err := body.Close(); err != nil || openCount != 0 || time.Since(startTime) != 3*time.Second {
			t.Errorf("Close = %v with openCount=%d after %v, expected no open file after 3 round trips", err, openCount, time.Since(startTime))
		}
	})
}
