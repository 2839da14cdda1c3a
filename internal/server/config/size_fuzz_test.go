package config

import "testing"

func FuzzByteSize(f *testing.F) {
	for _, text := range []string{"0", "4 TB", "1.5MiB", "1,5 GB", "1.5", "8 EiB", "9007199254740993", "9223372036854775807"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var expected, actual ByteSize
		if expected.Set(text) != nil {
			return
		}
		if err := actual.Set(expected.String()); err != nil || actual != expected || expected < 0 {
			t.Errorf("text=%q: round trip = %d, %v, expected a non-negative %d", text, actual, err, expected)
		}
	})
}
