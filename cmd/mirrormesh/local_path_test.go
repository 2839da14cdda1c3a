package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOutputPathFollowsALinkBeforeItsParent(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"a/one": {1}})
	f.checkNoError(os.MkdirAll("scratch/project", 0o700))
	f.checkNoError(os.Symlink("scratch/project", "link"))
	for _, arguments := range [][]string{
		{"get", "a/one", "-o", "link/../named"}, {"get", "a/one", "-o", "link/../"}, {"get", "a/one", "-o", "link/../new/"},
		{"export", "bag", "a", "-o", "link/../bag"},
	} {
		f.run(exitSuccess, arguments...)
	}
	for _, name := range []string{"named", "one", "new/one", "bag/bagit.txt"} {
		_, err := os.Stat(filepath.Join("scratch", name))
		if _, lexicalErr := os.Stat(name); err != nil || lexicalErr == nil {
			t.Errorf("name=%s: error=%v lexicalError=%v, expected it only beside the link's target", name, err, lexicalErr)
		}
	}
}

func TestAbsolutePathLeavesALinkAsTheSystemDoes(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	if err == nil {
		err = os.MkdirAll(root+"/scratch/project", 0o700)
	}
	if err == nil {
		err = os.Symlink("scratch/project", root+"/link")
	}
	require.NoError(t, err)
	t.Chdir(root + "/link")
	for path, expected := range map[string]string{
		"../data": root + "/scratch/data", "..": root + "/scratch", "..data": root + "/link/..data", root + "/link/../a/": root + "/scratch/a", "/../a": "/a", "/..": "/",
	} {
		if actual, err := makeAbsolute(path); actual != expected || err != nil {
			t.Errorf("makeAbsolute(%q) = %q, %v; expected %q", path, actual, err, expected)
		}
	}
}

func TestPathFlagsLeaveALinkAsTheSystemDoes(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err, os.MkdirAll(root+"/scratch/project", 0o700), os.Symlink("scratch/project", root+"/link"))
	t.Chdir(root + "/link")
	command, _, err := newRootCommand().Find([]string{"serve"})
	require.NoError(t, err, command.ParseFlags([]string{"--config", "../config.toml", "--archive", root + "/link/../archive.json"}), resolvePathFlags(command))
	require.Equal(t, "--config", command.Flag("config").Value.String(), root+"/scratch/config.toml")
	require.Equal(t, "--archive", command.Flag("archive").Value.String(), root+"/scratch/archive.json")
}
