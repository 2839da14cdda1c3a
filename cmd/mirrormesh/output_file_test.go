//go:build unix

package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestOutputOptionsKeepPipesAndLinks(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": []byte("content")})
	for _, arguments := range [][]string{{"export", "sha256sum", "-o"}, {"operator", "invite"}, {"get", "file", "-o"}} {
		directory := t.TempDir()
		pipePath, linkPath := filepath.Join(directory, "pipe"), filepath.Join(directory, "link")
		require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
		pipe, err := os.OpenFile(pipePath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		require.NoError(t, err)
		// The link stands for /dev/stdout when standard output is a regular file.
		redirected, err := os.Create(filepath.Join(directory, "redirected"))
		require.NoError(t, err)
		require.NoError(t, os.Symlink(fmt.Sprintf("/dev/fd/%d", redirected.Fd()), linkPath))
		for path, reader := range map[string]*os.File{pipePath: pipe, linkPath: redirected} {
			f.run(exitSuccess, append(arguments, path)...)
			data, err := io.ReadAll(reader)
			_ = reader.Close()
			if info, statErr := os.Lstat(path); err != nil || statErr != nil || len(data) == 0 || info.Mode().IsRegular() {
				t.Errorf("%v %s: the reader got %d bytes (%v), and the output is %v (%v)", arguments, path, len(data), err, info, statErr)
			}
		}
	}
}
