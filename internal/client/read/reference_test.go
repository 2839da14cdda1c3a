package read

import (
	"errors"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
)

func FuzzParseReference(f *testing.F) {
	for _, reference := range []string{"a/b", "/blake3:x", "sha256:a/b", "blake3:" + strings.Repeat("aB", 32), "sha256:" + strings.Repeat("0", 64)} {
		f.Add(reference)
	}
	f.Fuzz(func(t *testing.T, reference string) {
		actual, err := parseReference(reference)
		switch {
		case err != nil && !errors.Is(err, model.ErrInvalidArgument):
			t.Errorf("parseReference(%q): err=%v, expected ErrInvalidArgument", reference, err)
		case err != nil:
		case actual.path == "" && actual.String() != strings.ToLower(reference), actual.path != "" && actual.path != strings.TrimPrefix(reference, "/"):
			t.Errorf("parseReference(%q) = %s", reference, actual)
		}
	})
}

func FuzzParsedRangeStaysWithinTheFile(f *testing.F) {
	for _, text := range []string{"0-0", "5-", "-5", "3-2", "0-4611686018427387903"} {
		f.Add(text, int64(10))
	}
	f.Fuzz(func(t *testing.T, text string, size int64) {
		parsed, err := model.ParseRange(text)
		if err != nil || size < 0 {
			return
		}
		if offset, length, err := parsed.Clamp(size); err == nil && (offset < 0 || length < min(size, 1) || length > size-offset) {
			t.Errorf("range=%q of size=%d: offset=%d length=%d", text, size, offset, length)
		}
	})
}
