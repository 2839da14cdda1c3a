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

func TestCacheFlagBoundsAGatewaysTemporaryFiles(t *testing.T) {
	t.Setenv(cacheDirectoryVariable, t.TempDir())
	if actual := configureGatewayCache(1000); actual.GetSpareBytes == nil || actual.GetSpareBytes() != 1000 {
		t.Error("expected spareBytes=1000, which the cache and the temporary files share")
	}
}
