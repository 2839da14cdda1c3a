package main

import (
	"os"
	"testing"
)

func TestSetupKeepsTheArchiveFileOfAnotherArchive(t *testing.T) {
	f, other := newReaderFixture(t, 1), newReaderFixture(t, 2)
	t.Setenv("MIRRORMESH_ARCHIVE", f.ArchiveFile)
	setup := []string{"output", "--operator", "New", "--url", "http://127.0.0.1:8470", "--capacity", "1TB", "--prefix", "192.0.2.0/24"}
	checkSetup := func(expectedExitCode int, archiveFile string, arguments ...string) {
		t.Chdir(t.TempDir())
		expected, err := os.ReadFile(archiveFile)
		f.checkNoError(err)
		f.checkNoError(os.Mkdir("output", 0o755))
		f.checkNoError(os.WriteFile("output/"+archiveFileName, expected, 0o644))
		f.run(expectedExitCode, append(arguments, setup...)...)
		if expectedExitCode != exitSuccess {
			f.checkTree("output", map[string][]byte{archiveFileName: expected})
		}
	}
	checkSetup(exitFailure, other.ArchiveFile, "init", "--name", "Archive")
	checkSetup(exitFailure, other.ArchiveFile, "join")
	checkSetup(exitSuccess, f.ArchiveFile, "join") // The invitation may already be there.
}
