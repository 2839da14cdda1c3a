package localcopy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// TestDownloadNeverCommitsThePartialFileOfAnother runs other downloads of the same file before the first one commits.
func TestDownloadNeverCommitsThePartialFileOfAnother(t *testing.T) {
	for name, test := range map[string]struct{ isCompleted, isInterrupted bool }{
		"another completes it":                     {true, false},
		"another completes it, and a third starts": {true, true},
		"it is deleted, and another starts":        {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			directory, err := os.OpenRoot(t.TempDir())
			require.NoError(t, err)
			defer func() { require.NoError(t, directory.Close()) }()
			hasRunOthers := false
			_, err = saveWithoutLock(t, func(_ context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error) {
				offset, err := options.Prepare(savedFile)
				if err != nil {
					return client.ReadResult{File: savedFile}, err
				}
				_, err = output.Write(savedData[offset:])
				if hasRunOthers {
					return client.ReadResult{File: savedFile}, err
				}
				hasRunOthers = true
				if test.isCompleted {
					require.NoError(t, saveUntil(t, directory, len(savedData)))
				} else {
					require.NoError(t, directory.Remove(formatPartialName(savedFile.BLAKE3, client.Range{}, savedFile.Path)))
				}
				if test.isCompleted && test.isInterrupted { // The third one would keep a correct file.
					require.NoError(t, directory.WriteFile(savedFile.Path, []byte("changed"), 0o644))
				}
				if test.isInterrupted && !errors.Is(saveUntil(t, directory, 1), errInterrupted) {
					t.Error("the later download was not interrupted")
				}
				return client.ReadResult{File: savedFile}, err
			}, directory, savedFile.Path)
			actual, readErr := directory.ReadFile(savedFile.Path)
			if err != nil || readErr != nil || !bytes.Equal(actual, savedData) {
				t.Errorf("Save = %v, and the final name holds %q, %v", err, actual, readErr)
			}
		})
	}
}

// A run with --delete that has finished removes every partial file that its plan listed, private ones too.
func TestDownloadSurvivesRepeatedDeletionsOfItsPartialFile(t *testing.T) {
	directory, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, directory.Close()) }()
	deletionCount := 0
	_, err = saveWithoutLock(t, func(_ context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error) {
		_, err := options.Prepare(savedFile)
		require.NoError(t, err)
		_, err = output.Write(savedData)
		if deletionCount < 3 {
			deletionCount++
			require.NoError(t, directory.Remove(output.(*partialFile).name))
		}
		return client.ReadResult{File: savedFile}, err
	}, directory, savedFile.Path)
	if actual, readErr := directory.ReadFile(savedFile.Path); err != nil || readErr != nil || !bytes.Equal(actual, savedData) {
		t.Errorf("Save = %v, and the final name holds %q, %v", err, actual, readErr)
	}
}
