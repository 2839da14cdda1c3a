package main

import (
	"context"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// callbackWriter calls itself for each write.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

func TestCancelledGetReturnsWhileItsOutputIsBlocked(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": make([]byte, 1<<20)})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	blockedOutput := callbackWriter(func() { cancel(); <-t.Context().Done() })
	require.Equal(t, "exitCode for standard output", runCommandLine(ctx, []string{"get", "file", "-o", "-"}, blockedOutput, io.Discard), exitFailure)

	f.checkNoError(syscall.Mkfifo("fifo", 0o600))
	require.Equal(t, "exitCode for a FIFO", runCommandLine(ctx, []string{"get", "file", "-o", "fifo"}, io.Discard, io.Discard), exitFailure)
	reader, err := os.OpenFile("fifo", os.O_RDONLY|syscall.O_NONBLOCK, 0) // This ends the blocked open.
	require.NoError(t, err, reader.Close())
}

func TestHangupCancelsACommand(t *testing.T) {
	if signal.Ignored(syscall.SIGHUP) {
		t.Skip("the tests run under nohup")
	}
	f := newOwnerFixture(t)
	f.checkNoError(syscall.Mkfifo("SUMS", 0o600))
	executable, err := os.Executable()
	f.checkNoError(err)
	command := exec.CommandContext(t.Context(), executable, "publish", "source", "--checksums", "SUMS", "--as", "new", "--key", "publisher.key")
	command.Env = append(os.Environ(), childVariable+"=1")
	f.checkNoError(command.Start())
	list, err := os.OpenFile("SUMS", os.O_WRONLY, 0) // This waits until the command runs.
	require.NoError(t, err, command.Process.Signal(syscall.SIGHUP), list.Close())
	_ = command.Wait()
	require.Equal(t, "isKilled", command.ProcessState.Sys().(syscall.WaitStatus).Signaled(), false)
}

func TestPublishSurvivesAClosedPipe(t *testing.T) {
	newOwnerFixture(t)
	executable, err := os.Executable()
	reader, writer, pipeErr := os.Pipe()
	require.NoError(t, err, pipeErr, reader.Close(), os.Mkdir("source/.git", 0o755))
	command := exec.CommandContext(t.Context(), executable, "publish", "source", "--as", "new", "--key", "publisher.key", "--dry-run")
	command.Env, command.Stderr = append(os.Environ(), childVariable+"=1"), writer
	require.NoError(t, command.Run(), writer.Close())
}
