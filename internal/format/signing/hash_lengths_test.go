package signing

import (
	"math/rand/v2"
	"testing"

	"lukechampine.com/blake3"
)

func TestHashBytesIsTheSameForEveryLength(t *testing.T) {
	data := make([]byte, 5*maxBufferedHashBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, length := range []int{len(data), 0, maxBufferedHashBytes, maxBufferedHashBytes + 1, 2*maxBufferedHashBytes - 18, 1} {
		if actual, expected := HashBytes("test/1", data[:length]), blake3.Sum256(append([]byte("mirrormesh/test/1\x00"), data[:length]...)); actual != expected {
			t.Errorf("length=%d: hash=%s, expected %x", length, actual, expected)
		}
	}
}
