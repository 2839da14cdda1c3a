package main

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/caselessfs"
)

func TestExcludeInAnotherCaseIsRefusedWhereTheFileSystemIgnoresCase(t *testing.T) {
	f, directory := newOwnerFixture(t), caselessfs.Mount(t)
	f.writeSourceFiles(map[string]string{directory + "/private/names": "1", directory + "/data": "2", "source/private/names": "1"})
	f.planPublication(exitUsage, directory, "--as", "new", "--exclude", "Private/")
	f.checkContains(f.planPublication(exitSuccess, directory, "--as", "new", "--exclude", "private/"), "1 added")
	f.checkContains(f.planPublication(exitSuccess, "source", "--as", "new", "--exclude", "Private/"), "2 added")
}
