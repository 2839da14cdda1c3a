package durable

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testprogram"
)

const (
	operationVariable = "DURABLE_TEST_OPERATION"
	pathVariable      = "DURABLE_TEST_PATH"
	// The exit codes of a child process whose operation returns an error.
	exitDiskFull, exitOtherError = 10, 11
)

// init runs one operation in a child process. It runs on the main thread, the only one that strace follows.
func init() {
	path := os.Getenv(pathVariable)
	var err error
	switch os.Getenv(operationVariable) {
	case "WriteFile":
		err = WriteFile(path, []byte("new"), 0o644)
	case "CreateFile":
		err = CreateFile(path, []byte("new"), 0o644)
	case "WriteOutput":
		err = WriteOutput(path, []byte("new"))
	case "MakeDirectory":
		err = MakeDirectory(path)
	default:
		return
	}
	switch {
	case IsDiskFull(err):
		syscall.Exit(exitDiskFull)
	case err != nil:
		syscall.Exit(exitOtherError)
	}
	syscall.Exit(0)
}

// traceOperation runs operation under strace, and returns its exit code (-1 if it was killed) and trace.
func traceOperation(t *testing.T, operation, path string, options ...string) (int, string) {
	t.Helper()
	testprogram.Require(t, "strace")
	executable, err := os.Executable()
	require.ErrorIs(t, err, nil)
	command := exec.CommandContext(t.Context(), "strace", append(options, "-y", executable)...)
	command.Env = append(os.Environ(), operationVariable+"="+operation, pathVariable+"="+path)
	output, err := command.CombinedOutput()
	if !strings.Contains(string(output), "+++ ") {
		t.Fatalf("strace did not trace the child process: %v\n%s", err, output)
	}
	return command.ProcessState.ExitCode(), string(output)
}

// A power loss discards unsynced data, so this order is what makes a write atomic and durable.
func TestFileIsSyncedBeforeItsNameAndTheDirectoryAfter(t *testing.T) {
	for operation, expected := range map[string][]string{
		"WriteFile":     {"write file", "fchmod file", "fsync file", "rename", "fsync directory"},
		"CreateFile":    {"write file", "fchmod file", "fsync file", "link", "fsync directory"},
		"MakeDirectory": {"mkdir", "fsync directory"},
	} {
		directory, err := filepath.EvalSymlinks(t.TempDir())
		require.ErrorIs(t, err, nil)
		exitCode, trace := traceOperation(t, operation, filepath.Join(directory, "target"))
		var actual []string
		pattern := regexp.MustCompile(`(?m)^(?:(rename|link|mkdir)at|(write|fchmod|fsync)\(\d+<([^>]*)>)`)
		for _, match := range pattern.FindAllStringSubmatch(trace, -1) {
			switch {
			case match[1] != "":
				actual = append(actual, match[1])
			case match[3] == directory:
				actual = append(actual, match[2]+" directory")
			case filepath.Dir(match[3]) == directory:
				actual = append(actual, match[2]+" file")
			}
		}
		if exitCode != 0 || !slices.Equal(actual, expected) {
			t.Errorf("%s: exitCode=%d calls=%q, expected 0 and %q", operation, exitCode, actual, expected)
		}
	}
}

func TestFaultAtEachSystemCallLeavesOldOrNewContents(t *testing.T) {
	for operation, oldContents := range map[string]string{"WriteFile": "old", "CreateFile": ""} {
		for fault, expectedExitCode := range map[string]int{"error=ENOSPC": exitDiskFull, "error=EIO": exitOtherError, "signal=KILL": -1} {
			for _, step := range []struct {
				systemCall string
				ordinal    int
				expected   string
			}{{"write", 1, oldContents}, {"fchmod", 1, oldContents}, {"fsync", 1, oldContents}, {"/^(rename|link)at", 1, oldContents}, {"fsync", 2, "new"}} {
				injection := fmt.Sprintf("inject=%s:%s:when=%d", step.systemCall, fault, step.ordinal)
				t.Run(operation+" "+injection, func(t *testing.T) {
					path := filepath.Join(t.TempDir(), "target")
					if oldContents != "" {
						require.ErrorIs(t, WriteFile(path, []byte(oldContents), 0o644), nil)
					}
					exitCode, trace := traceOperation(t, operation, path, "-e", injection)
					if actual := readContents(t, path); exitCode != expectedExitCode || actual != step.expected {
						t.Fatalf("exitCode=%d contents=%q, expected %d and %q\n%s", exitCode, actual, expectedExitCode, step.expected, trace)
					}
					if exitCode != -1 {
						requireNoTemporaryFile(t, path)
					}
					require.ErrorIs(t, WriteFile(path, []byte("after restart"), 0o644), nil)
				})
			}
		}
	}
}

func TestFilesOfCommandsNeedNoOptionalFeatureOfTheFileSystem(t *testing.T) {
	for _, operation := range []string{"WriteOutput", "CreateFile"} {
		for _, injection := range []string{"fchmod:error=EPERM", "fchmod:error=EOPNOTSUPP", "linkat:error=EPERM", "linkat:error=ENOSYS", "fsync:error=EINVAL"} {
			path := filepath.Join(t.TempDir(), "target")
			exitCode, trace := traceOperation(t, operation, path, "-e", "inject="+injection)
			if actual := readContents(t, path); exitCode != 0 || actual != "new" {
				t.Errorf("%s with %s: exitCode=%d contents=%q, expected 0 and new\n%s", operation, injection, exitCode, actual, trace)
			}
			requireNoTemporaryFile(t, path)
		}
	}
}

func TestCreateFileWithoutHardLinksKeepsAnExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "target")
	require.ErrorIs(t, WriteFile(path, []byte("old"), 0o644), nil)
	exitCode, _ := traceOperation(t, "CreateFile", path, "-e", "inject=linkat:error=EPERM")
	if actual := readContents(t, path); exitCode != exitOtherError || actual != "old" {
		t.Errorf("exitCode=%d contents=%q, expected %d and old", exitCode, actual, exitOtherError)
	}
}
