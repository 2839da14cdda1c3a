package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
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
	f.checkContains(f.run(exitRetired, "get", "-r", "survey", "--epoch", fmt.Sprint(epoch), "-o", output, "-j", "1"), "10 more files", "no repetition can")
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

func TestListingsAndExportsOfAPastEpochMarkARetiredFile(t *testing.T) {
	f := newReaderFixture(t, 1)
	epoch := fmt.Sprint(f.Publish(map[string][]byte{"survey/interview": {1}, "survey/results": {2}}))
	f.Source.Retire("personal data", "survey/interview")
	const warning = `warning: "survey/interview" was retired in epoch 2: personal data`
	for command, expected := range map[string]string{
		"ls": warning, "ls -rl": " retired  ", "ls --json": `"retired_epoch":2`,
		"export sha256sum": "# The next file was retired in epoch 2", "export pooch --url https://example.org": "# The next file was retired in epoch 2",
		"export datalad --url https://example.org": ",2\n", "export bag --url https://example.org -o bag": warning,
	} {
		var output strings.Builder
		exitCode := runCommandLine(t.Context(), append(strings.Fields(command), "survey", "--epoch", epoch), &output, &output)
		if exitCode != exitSuccess || strings.Count(output.String(), expected) != 1 {
			t.Errorf("%s: exitCode=%d output=%q, expected 0 and %q once", command, exitCode, &output, expected)
		}
	}
	info, err := os.ReadFile("bag/bag-info.txt")
	f.checkNoError(err)
	f.checkContains(string(info), "Retired-File: 2 data/interview\n")
}

func TestWhollyRetiredDirectoryIsRetiredInEveryReader(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"retired/a": {1}, "retired/sub/b": {2}, "deleted/c": {3}, "kept": {4}})
	f.run(exitSuccess, "get", "-r", "retired", "-o", "copy")
	f.Source.Retire("personal data", "retired/a", "retired/sub/b")
	f.Source.Apply(changesettest.Delete(f.Source.Tree(), "deleted/c"))
	for _, command := range []string{"get", "get -o -", "get -o copy -r", "get -o copy --include a", "ls", "ls -r", "du", "export sha256sum", "verify copy --as", "get -o copy -r --delete"} {
		f.checkContains(f.run(exitRetired, append(strings.Fields(command), "retired")...), "personal data")
		f.run(exitNotFound, append(strings.Fields(command), "deleted")...)
		f.run(exitNotFound, append(strings.Fields(command), "retire")...)
	}
	f.checkTree("copy", map[string][]byte{})
}

func TestFileThatHasTakenThePathOfARetiredDirectoryIsReadable(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"survey/part": {1}})
	f.Source.Retire("merged", "survey/part")
	f.Publish(map[string][]byte{"survey": {2}})
	for _, command := range []string{"get -o copy", "get -o tree -r", "ls", "du"} {
		f.run(exitSuccess, append(strings.Fields(command), "survey")...)
	}
}

func TestUpdateNamesARetiredFileThatTheCopyHas(t *testing.T) {
	f := newReaderFixture(t, 1)
	epoch := fmt.Sprint(f.Publish(map[string][]byte{"survey/interview": {1}, "survey/results": {2}}))
	f.run(exitSuccess, "get", "-r", "survey", "-o", "copy")
	f.Source.Retire("personal data", "survey/interview")
	for _, command := range []string{"get -r survey", "get -r survey --delete", "get -r survey --dry-run", "get survey/interview --dry-run"} {
		f.checkContains(f.run(exitRetired, append(strings.Fields(command), "--epoch", epoch, "-o", "copy")...), "interview", "personal data")
	}
	f.checkTree("copy", map[string][]byte{"interview": {1}, "results": {2}})
	var output strings.Builder
	if exitCode := runCommandLine(t.Context(), []string{"verify", "copy", "--as", "survey", "--epoch", epoch, "--json"}, &output, &output); exitCode != exitSuccess {
		t.Errorf("verify: exitCode=%d, expected 0", exitCode)
	}
	f.checkContains(output.String(), `"survey/interview" was retired`, `"retired_count": 1`)
}
