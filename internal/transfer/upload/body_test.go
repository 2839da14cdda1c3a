package upload

import (
	"errors"
	"io"
	"os"
	"testing"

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
