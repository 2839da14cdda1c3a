package signing

import (
	"bytes"
	"encoding"
	"testing"
)

func FuzzHexadecimalText(f *testing.F) {
	for _, byteCount := range []int{0, 16, 32, 64} {
		f.Add(bytes.Repeat([]byte("aB"), byteCount))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, value := range []interface {
			encoding.TextMarshaler
			encoding.TextUnmarshaler
		}{new(Hash), new(Incarnation), new(PublicKey), new(Signature)} {
			if value.UnmarshalText(text) != nil {
				continue
			}
			if actual, err := value.MarshalText(); err != nil || !bytes.Equal(actual, bytes.ToLower(text)) {
				t.Errorf("%T: round trip = %q, %v, expected %q in lower case", value, actual, err, text)
			}
		}
	})
}

func FuzzParsePrivateKey(f *testing.F) {
	f.Add(testKey.EncodePEM())
	f.Fuzz(func(t *testing.T, data []byte) {
		key, err := ParsePrivateKey(data)
		if err != nil {
			return
		}
		if actual, err := ParsePrivateKey(key.EncodePEM()); err != nil || actual.Public() != key.Public() {
			t.Errorf("round trip of %s: err=%v, or the key differs", key, err)
		}
	})
}
