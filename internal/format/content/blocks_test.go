package content

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"lukechampine.com/blake3"
)

func runInReverse(count int, task func(int) error) (err error) {
	for index := count - 1; index >= 0 && err == nil; index-- {
		err = task(index)
	}
	return err
}

// repeatedData repeats its bytes without end.
type repeatedData []byte

func (r repeatedData) ReadAt(buffer []byte, offset int64) (byteCount int, _ error) {
	for byteCount < len(buffer) {
		byteCount += copy(buffer[byteCount:], r[(offset+int64(byteCount))%int64(len(r)):])
	}
	return byteCount, nil
}

func TestComputeIDEqualsBLAKE3(t *testing.T) {
	data := make(repeatedData, 1_000_003)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, size := range []int64{0, 1, GroupSize + 1, bufferSize, bufferSize + 1, 2 * bufferSize, 7*bufferSize - 5, maxBlockCount*bufferSize + 9} {
		reference := blake3.New(len(ID{}), nil)
		_, _ = io.CopyBuffer(reference, io.NewSectionReader(data, 0, size), make([]byte, 1<<20))
		if actual, err := ComputeID(data, size, runInReverse); err != nil || actual != ID(reference.Sum(nil)) {
			t.Errorf("ComputeID(size=%d) = %s, %v, expected %x", size, actual, err, reference.Sum(nil))
		}
	}
	if _, err := ComputeID(bytes.NewReader(data), int64(len(data))+1, runInReverse); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("ComputeID of short data = %v, expected %v", err, io.ErrUnexpectedEOF)
	}
}
