package source

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// bzip2TestKey is testKey after bzip2 and base64.
const bzip2TestKey = "QlpoOTFBWSZTWQ5K6HwAAA7egCEcQAqUAD6rdSAAgCAASEqEGj1GnpNPUNMglU0YgYQ09RjSIbQzfAUVtYg6wgjURwcNPGxW/L6+e0ncw30UQjZT+x9vroJypmOFeeo7Au5IpwoSAcldD4A="

func TestKeyInABzip2OrZstandardFileIsFound(t *testing.T) {
	bzipped, decodeErr := base64.StdEncoding.DecodeString(bzip2TestKey)
	encoder, err := zstd.NewWriter(nil)
	requireNoError(t, decodeErr, err)
	encodeZstandard := func(contents string) string {
		return string(encoder.EncodeAll([]byte(contents+strings.Repeat("\n", 10_000)), nil)) // The padding prevents a raw block.
	}
	for name, contents := range map[string]string{
		"bzip2": string(bzipped), "Zstandard": encodeZstandard(testKey), "second frame": encodeZstandard("log") + encodeZstandard(testKey) + "trailer",
	} {
		if keyCount := countKeys(t, contents); keyCount != 1 {
			t.Errorf("%s: keyCount=%d, expected 1", name, keyCount)
		}
		if keyCount := countKeys(t, contents[:12]); keyCount != 0 {
			t.Errorf("truncated %s: keyCount=%d, expected 0", name, keyCount)
		}
	}
}
