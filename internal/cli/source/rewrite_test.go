package source

import (
	"os"
	"strings"
	"testing"
	"time"
)

func getFirstFile(tree *Tree) File {
	for file, err := range tree.ListFiles() {
		if err == nil {
			return file
		}
	}
	return File{}
}

func checkUnchanged(tree *Tree) error {
	opened, err := tree.OpenUnchanged(getFirstFile(tree))
	if err != nil {
		return err
	}
	return opened.Close()
}

func TestRewriteWithTheSameSizeAndTimeIsDetected(t *testing.T) {
	for _, test := range []struct {
		suffix, contents         string
		isSettled, keepsItsStamp bool
	}{
		{contents: "DATA"},
		{contents: "DATA", isSettled: true},
		{contents: "DATA", isSettled: true, suffix: ".new"},
		{contents: "DATA", keepsItsStamp: true},
		{contents: "data", isSettled: true},
		{contents: "data", isSettled: true, suffix: ".new"},
	} {
		tree, path := openSingleFile(t, "data")
		requireNoError(t, checkUnchanged(tree))
		file := getFirstFile(tree)
		detector := &file.Detector
		if test.keepsItsStamp && detector.IsSettled && time.Since(getFirstFile(tree).GetModifiedTime()) > maxTimeResolution {
			continue // The test was suspended for longer than any stamp lasts.
		}
		stamp := detector.Stamp
		for stamp == detector.Stamp {
			written := path + test.suffix
			requireNoError(t, os.WriteFile(written, []byte(test.contents), 0o600), os.Chtimes(written, time.Time{}, getFirstFile(tree).GetModifiedTime()), os.Rename(written, path))
			opened, err := os.Open(path)
			requireNoError(t, err)
			stamp, err = readStamp(opened)
			requireNoError(t, err, opened.Close())
		}
		if test.keepsItsStamp { // As on a file system with coarse times.
			detector.Stamp = stamp
		} else {
			detector.IsSettled = test.isSettled
		}
		requireNoError(t, tree.files.set(file.Name, file))
		err := checkUnchanged(tree)
		if isChanged := test.contents != "data"; (err != nil) != isChanged || (isChanged && !strings.Contains(err.Error(), `"data" changed`)) {
			t.Errorf("%+v: OpenUnchanged = %v, expected an error that names the file only if its bytes differ", test, err)
		}
	}
}

func TestFinalCheckDetectsARewriteThatChangesNoTime(t *testing.T) {
	tree, path := openSingleFile(t, "data")
	requireNoError(t, checkUnchanged(tree), tree.CheckUnchanged(t.Context()))
	requireNoError(t, os.WriteFile(path, []byte("DATA"), 0o600), os.Chtimes(path, time.Time{}, getFirstFile(tree).GetModifiedTime()))
	opened, err := os.Open(path)
	requireNoError(t, err)
	file := getFirstFile(tree)
	detector := &file.Detector
	detector.Stamp, err = readStamp(opened) // As after a write to a mapped page that is already dirty.
	detector.IsSettled = true
	requireNoError(t, err, opened.Close(), tree.files.set(file.Name, file))
	if err := tree.CheckUnchanged(t.Context()); err == nil || !strings.Contains(err.Error(), `"data" changed`) {
		t.Errorf("CheckUnchanged = %v, expected an error that names the file", err)
	}
}
