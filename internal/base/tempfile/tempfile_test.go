package tempfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"testing"
)

func TestBufferReturnsItsBytesOrAnError(t *testing.T) {
	for _, test := range []struct {
		subdirectory string
		byteCount    int
		isValid      bool
	}{{"", 3 * maxResidentBytes, true}, {"absent", 100, true}, {"absent", 3 * maxResidentBytes, false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Setenv("TMPDIR", filepath.Join(t.TempDir(), test.subdirectory))
			var buffer Buffer
			defer buffer.Reset()
			var expected bytes.Buffer
			for index := 0; expected.Len() < test.byteCount; index++ {
				fmt.Fprintln(io.MultiWriter(&expected, &buffer), index)
			}
			reader, err := buffer.NewReader()
			actual, readErr := io.ReadAll(reader)
			if isEqual := bytes.Equal(actual, expected.Bytes()); (err == nil) != test.isValid || isEqual != test.isValid {
				t.Errorf("isEqual=%t, error=%v", isEqual, errors.Join(err, readErr))
			}
		})
	}
}
