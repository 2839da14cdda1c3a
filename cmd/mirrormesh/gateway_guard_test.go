package main

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func TestGatewaysGuardKnowsTheVotersPrefixes(t *testing.T) {
	f := newReaderFixture(t, 4)
	archive, err := client.Open(f.ArchiveFile, client.Options{})
	f.checkNoError(err)
	defer func() { _ = archive.Close() }()
	_, guard, err := listServerURLs(new(globalOptions), archive)
	f.checkNoError(err)
	if guard.ListVoterPrefixes == nil || len(guard.ListVoterPrefixes()) == 0 {
		t.Error("the guard has no prefixes, so behind a proxy it takes a private archive for public")
	}
}

func TestGatewaysTemporaryFilesAreBounded(t *testing.T) {
	t.Setenv(cacheDirectoryVariable, t.TempDir())
	if actual := configureResponseFiles(); actual.GetSpareBytes == nil || actual.GetSpareBytes() != 256<<20 {
		t.Error("expected 256 MiB of spare space, of which the temporary files use half")
	}
}
