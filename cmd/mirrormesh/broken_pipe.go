package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// surviveClosedLog makes a write to a closed standard error or output fail, where Go would end the
// process. Unlike signal.Ignore, it leaves the default to the programs that the process starts.
func surviveClosedLog() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// cancelOnHangup makes SIGHUP, as from a closed terminal, end command like SIGTERM. Under nohup it stays ignored, and a server reloads instead.
func cancelOnHangup(command *cobra.Command) (stop func()) {
	if command.Name() == "serve" || signal.Ignored(syscall.SIGHUP) {
		return func() {}
	}
	ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
	command.SetContext(ctx)
	return stop
}

// runUntilCancelled returns when ctx ends, even if write is blocked by a full pipe or by a FIFO without a reader.
// No call can interrupt those, so write then ends with the process.
func runUntilCancelled[T any](ctx context.Context, write func() (T, error)) (zero T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = write()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}
