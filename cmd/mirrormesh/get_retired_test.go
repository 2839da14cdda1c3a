package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestRetiredFilesDoNotStopTheDownloadOfACitedEpoch(t *testing.T) {
	const fileCount = 30
	f := newReaderFixture(t, 1)
	files, retiredPaths := map[string][]byte{}, []string{}
	for index := range fileCount {
		retiredPaths = append(retiredPaths, fmt.Sprint("survey/interviews/", index))
		files[retiredPaths[index]], files[fmt.Sprint("survey/results/", index)] = []byte{0, byte(index)}, []byte{1, byte(index)}
	}
	epoch := f.Publish(files)
	f.Source.Retire("personal data", retiredPaths...)
	output := t.TempDir()
	f.checkContains(f.run(exitRetired, "get", "-r", "survey", "--epoch", fmt.Sprint(epoch), "-o", output, "-j", "1"), "10 more files")
	if saved, err := os.ReadDir(filepath.Join(output, "results")); len(saved) != fileCount {
		t.Errorf("%d files are saved (%v), expected %d", len(saved), err, fileCount)
	}
}

func TestGetDoesNotCallADirectoryRetiredForItsEarlierFile(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"survey": {1}})
	f.Source.Retire("split", "survey")
	f.Publish(map[string][]byte{"survey/part": {2}})
	f.checkContains(f.run(exitUsage, "get", "survey", "-o", t.TempDir()), "add -r")
}
