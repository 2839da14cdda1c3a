package source

import (
	"encoding/base64"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// bzip2TestKey is testKey after bzip2 and base64.
const bzip2TestKey = "QlpoOTFBWSZTWQ5K6HwAAA7egCEcQAqUAD6rdSAAgCAASEqEGj1GnpNPUNMglU0YgYQ09RjSIbQzfAUVtYg6wgjURwcNPGxW/L6+e0ncw30UQjZT+x9vroJypmOFeeo7Au5IpwoSAcldD4A="

// bzip2Mebibyte is 1 MiB of line breaks after bzip2 and base64.
const bzip2Mebibyte = "QlpoOTFBWSZTWegyV7MACAhAAIAUAAggADDMBSmmCAbEIB4u5IpwoSHQZK9m"

func TestKeyInABzip2OrZstandardFileIsFound(t *testing.T) {
	bzipped, decodeErr := base64.StdEncoding.DecodeString(bzip2TestKey)
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, decodeErr, err)
	encodeZstandard := func(contents string) string {
		return string(encoder.EncodeAll([]byte(contents+strings.Repeat("\n", 10_000)), nil)) // The padding prevents a raw block.
	}
	for name, contents := range map[string]string{
		"bzip2": string(bzipped), "Zstandard": encodeZstandard(testKey), "second frame": encodeZstandard("log") + encodeZstandard(testKey) + "trailer",
		"first skippable frame": "\x50\x2a\x4d\x18\x01\x00\x00\x00x" + encodeZstandard(testKey), "last skippable frame": "\x5f\x2a\x4d\x18\x00\x00\x00\x00" + encodeZstandard(testKey),
	} {
		if keyCount := countKeys(t, contents); keyCount != 1 {
			t.Errorf("%s: keyCount=%d, expected 1", name, keyCount)
		}
		if keyCount := countKeys(t, contents[:12]); keyCount != 0 {
			t.Errorf("truncated %s: keyCount=%d, expected 0", name, keyCount)
		}
	}
}

func TestBzip2SearchEndsAtItsOwnLimit(t *testing.T) {
	key, keyErr := base64.StdEncoding.DecodeString(bzip2TestKey)
	padding, err := base64.StdEncoding.DecodeString(bzip2Mebibyte)
	require.NoError(t, keyErr, err)
	for paddingMiB, expected := range map[int]int{15: 1, 16: 0} {
		if actual := countKeys(t, strings.Repeat(string(padding), paddingMiB)+string(key)); actual != expected {
			t.Errorf("paddingMiB=%d: keyCount=%d, expected %d", paddingMiB, actual, expected)
		}
	}
}
