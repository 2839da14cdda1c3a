package saveproof

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

func TestCertificateHasOnlyExactAndUniqueMembers(t *testing.T) {
	var valid []byte
	synctest.Test(t, func(t *testing.T) { valid = textfile.EncodeJSON(buildFile(t)) })
	for name, test := range map[string]struct{ replacement, expectedError string }{
		"invalid-member-case":      {`"path": "false", "PATH":`, "PATH"},
		"invalid-member-duplicate": {`"path": "false", "path":`, "duplicate"},
		"invalid-member-unknown":   {`"note": "false", "path":`, "note"},
	} {
		path := filepath.Join("../../../testdata/vectors/certificate", name+".json")
		golden.Check(t, path, bytes.Replace(valid, []byte(`"path":`), []byte(test.replacement), 1))
		err := textfile.ReadJSON(path, MaxFileBytes, Format, new(File))
		if err == nil || !strings.Contains(strings.TrimPrefix(err.Error(), path), test.expectedError) {
			t.Errorf("%s: ReadJSON returned %v, expected an error with %q", name, err, test.expectedError)
		}
	}
}
