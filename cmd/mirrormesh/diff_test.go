package main

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestDiffOfTwoEpochsNamesTheLastEventAndNeverChanges(t *testing.T) {
	f := newReaderFixture(t, 1)
	from := f.Publish(map[string][]byte{"live": {1}, "withdrawn": {2}})
	f.Publish(map[string][]byte{"withdrawn": {3}})
	to := f.Source.Retire("gone", "withdrawn").Header.Epoch
	check := func() {
		f.checkContains(f.run(exitSuccess, "diff", fmt.Sprint(from), fmt.Sprint(to)), "retired   withdrawn\n")
		f.checkOutput("deleted   live\ndeleted   withdrawn\n", "diff", fmt.Sprint(from), "0")
	}
	check()
	f.Source.RetireVersion("gone", "withdrawn", from)
	check()
}

func TestDiffListsEveryVersionThatWasRetiredBetweenItsEpochs(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"cited": {1}, "plain": {2}})
	f.Publish(map[string][]byte{"cited": {3}})
	f.Publish(map[string][]byte{"recent": {4}})
	f.Source.RetireVersion("none", "cited", 1)
	f.Source.Retire("none", "plain", "recent")
	f.checkOutput("retired   plain\nretired-version  cited (version of epoch 1)\nretired-version  recent (version of epoch 3)\n", "diff", "2", "5")
	f.checkContains(f.run(exitSuccess, "diff", "2", "4", "--json"), `"retired_versions": [{"path":"cited"`)
	f.checkOutput("added     recent\n", "diff", "2", "3")
}

func TestDirectoryWithAnEmptySegmentIsRefused(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"a/file": {1}})
	output := t.TempDir()
	f.run(exitSuccess, "get", "-r", "a/", "-o", output)
	for _, directory := range []string{"a//", "//"} {
		f.run(exitUsage, "get", "-r", directory, "-o", output, "--delete")
		f.run(exitUsage, "verify", output, "--as", directory)
		f.run(exitUsage, "export", "sha256sum", directory)
		f.run(exitUsage, "ls", directory)
	}
	f.run(exitSuccess, "verify", output, "--as", "a")
}

func TestDiffWarnsOnlyOfADirectoryThatNeverExisted(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"survey/file": {1}})
	f.Source.Retire("gone", "survey/file")
	f.Publish(map[string][]byte{"later/file": {2}})
	for directory, expected := range map[string]bool{"survey": false, "surve": true, "later": true} {
		var stderr bytes.Buffer
		exitCode := runCommandLine(t.Context(), []string{"diff", "0", "2", directory}, io.Discard, &stderr)
		if exitCode != exitSuccess || strings.Contains(stderr.String(), "no epoch up to 2") != expected {
			t.Errorf("directory=%q: exitCode=%d stderr=%q, expected hasWarning=%t", directory, exitCode, &stderr, expected)
		}
	}
}
