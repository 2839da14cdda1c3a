package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

// childVariable makes the test binary run its arguments as a command line.
const childVariable = "MIRRORMESH_TEST_CHILD"

// The command runs on the main thread, the only one that strace follows.
func init() {
	if os.Getenv(childVariable) != "" {
		runtime.LockOSThread()
	}
}

func TestMain(m *testing.M) {
	if os.Getenv(childVariable) != "" {
		syscall.Exit(runCommandLine(context.Background(), os.Args[1:], io.Discard, os.Stderr))
	}
	os.Exit(m.Run())
}

// killAtEachPublication runs a command that writes the directory "output", and kills it before its
// first rename or link, then before its second, and so on. It requires that finalName exists only
// together with every file of a complete run. Package durable tests the steps within one file.
func (f readerFixture) killAtEachPublication(finalName string, arguments ...string) {
	f.t.Helper()
	testprogram.Require(f.t, "strace")
	executable, err := os.Executable()
	f.checkNoError(err)
	listOutput := func() []string {
		names, err := filepath.Glob("output/[^.]*")
		f.checkNoError(errors.Join(err, os.RemoveAll("output")))
		return names
	}
	f.run(exitSuccess, arguments...)
	expected, killCount := listOutput(), 0
	for _, systemCall := range []string{"/^renameat", "linkat"} {
		for ordinal, isKilled := 1, true; isKilled; ordinal++ {
			injection := fmt.Sprintf("inject=%s:signal=KILL:when=%d", systemCall, ordinal)
			command := exec.CommandContext(f.t.Context(), "strace", append([]string{"-e", "trace=" + systemCall, "-e", injection, executable}, arguments...)...)
			command.Env = append(os.Environ(), childVariable+"=1")
			trace, err := command.CombinedOutput()
			isKilled = strings.Contains(string(trace), "killed by SIGKILL")
			if isKilled {
				killCount++
			} else if err != nil {
				f.t.Fatalf("%s: %v\n%s", injection, err, trace)
			}
			_, statErr := os.Stat(filepath.Join("output", finalName))
			if actual := listOutput(); !errors.Is(statErr, fs.ErrNotExist) && !slices.Equal(actual, expected) {
				f.t.Errorf("%s: %s exists with the files %q, expected %q", injection, finalName, actual, expected)
			}
		}
	}
	if expectedCount := len(expected) - 2; killCount < expectedCount { // Two of them are the directories "anchor" and "data".
		f.t.Errorf("killCount=%d, expected that each of %d files gets its name atomically", killCount, expectedCount)
	}
}

func TestKilledCommandLeavesNothingThatLooksComplete(t *testing.T) {
	setup := []string{"output", "--operator", "New", "--url", "http://127.0.0.1:8470", "--capacity", "1TB", "--prefix", "192.0.2.0/24"}
	for name, test := range map[string]struct {
		finalName string
		arguments []string
	}{
		"init":   {configFileName, append([]string{"--name", "Archive"}, setup...)},
		"join":   {configFileName, setup},
		"export": {"bagit.txt", []string{"bag", "-o", "output"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReaderFixture(t, 1)
			f.Publish(map[string][]byte{"file": {1}})
			f.killAtEachPublication(test.finalName, append([]string{name}, test.arguments...)...)
		})
	}
}
