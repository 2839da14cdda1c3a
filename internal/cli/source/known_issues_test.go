package source

import (
	"bytes"
	"compress/gzip"
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssuePrivateKeyGuardMissesKeys(t *testing.T) {
	key := []byte("-----BEGIN PRIVATE KEY-----\n" + testKeyBody + "\n-----END PRIVATE KEY-----\n")
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(bytes.Repeat(key, 10))
	if err = errors.Join(err, writer.Close()); err != nil {
		t.Fatal(err)
	}
	for name, data := range map[string][]byte{"after 64 KiB": append(bytes.Repeat([]byte("\n"), 64<<10), key...), "gzip": compressed.Bytes()} {
		blocks, err := ReadPrivateKeys(bytes.NewReader(data))
		if err != nil {
			t.Fatal(err)
		}
		knownissue.ExpectFailure(t, len(blocks) > 0, "%s: keyCount=%d", name, len(blocks))
	}
}
