package localcopy

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func TestDeleteExtraKeepsOnlyThePartialDownloadOfAListedVersion(t *testing.T) {
	replaced := savedFile
	replaced.BLAKE3[0]++
	for name, test := range map[string]struct {
		listed        client.File
		expectedCount int
	}{"listed": {savedFile, 1}, "replaced": {replaced, 0}, "retired": {client.File{Path: "other"}, 0}} {
		t.Run(name, func(t *testing.T) {
			local, err := os.OpenRoot(t.TempDir())
			requireSuccess(t, err)
			defer func() { requireSuccess(t, local.Close()) }()
			requireSuccess(t, local.MkdirAll("nested/file/empty", 0o777))
			nested, err := local.OpenRoot("nested")
			requireSuccess(t, err)
			defer func() { requireSuccess(t, nested.Close()) }()
			if err := saveUntil(t, nested, 2); !errors.Is(err, errInterrupted) {
				t.Fatal(err)
			}
			test.listed.Path = "top/nested/" + test.listed.Path
			tree := Tree{Files: func(yield func(client.File, error) bool) { yield(test.listed, nil) }, Directory: "top", Local: local}
			_, err = tree.DeleteExtra(t.Context())
			requireSuccess(t, err)
			if names, _ := fs.Glob(local.FS(), "nested/*"); len(names) != test.expectedCount {
				t.Errorf("names=%q, expected %d partial downloads and no empty directory", names, test.expectedCount)
			}
		})
	}
}
