package main

import (
	"os"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// Publish opens each source again after its upload, to detect a change.
func TestKnownIssueRewriteWithTheSameSizeAndTimeIsMissed(t *testing.T) {
	f := newOwnerFixture(t)
	tree, err := source.OpenPath("source", source.Options{})
	f.checkNoError(err)
	defer func() { f.checkNoError(tree.Close()) }()
	file := listSourceFiles(tree, "source", "new")[0]
	reader, err := file.Open()
	f.checkNoError(err)
	f.checkNoError(reader.Close())
	f.writeSourceFiles(map[string]string{"source/data": "DATA"})
	f.checkNoError(os.Chtimes("source/data", time.Time{}, tree.Files[0].ModifiedTime))
	if reader, err = file.Open(); err == nil {
		f.checkNoError(reader.Close())
	}
	knownissue.ExpectFailure(t, err != nil, "Open of a rewritten source = %v", err)
}
