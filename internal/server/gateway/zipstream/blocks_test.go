package zipstream

import (
	"bufio"
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// Java's ZipInputStream finds a descriptor only by the end of deflated data.
func TestReaderOfAPipeFindsTheEndOfEachMember(t *testing.T) {
	for _, size := range []int64{0, 1, maxBlockBytes, maxBlockBytes + 1, 2 * maxBlockBytes, 3 << 20} {
		var encoded bytes.Buffer
		byteCount, err := zeroFiles{fileCount: 1, firstSize: size}.writeArchive(t, semaphore.NewWeighted(readAheadBytes), &encoded)
		require.NoError(t, err)
		if int64(encoded.Len()) != byteCount {
			t.Errorf("size=%d: the archive has %d bytes, expected %d", size, encoded.Len(), byteCount)
		}
		header := encoded.Next(30)
		encoded.Next(int(binary.LittleEndian.Uint16(header[26:]) + binary.LittleEndian.Uint16(header[28:])))
		input := bufio.NewReader(&encoded)
		actual, err := io.Copy(io.Discard, flate.NewReader(input))
		signature, _ := input.Peek(len(descriptorSignature))
		if method := binary.LittleEndian.Uint16(header[8:]); method != 8 || err != nil || actual != size || string(signature) != descriptorSignature {
			t.Errorf("size=%d: method=%d gives %d bytes and then %q: %v", size, method, actual, signature, err)
		}
	}
}
