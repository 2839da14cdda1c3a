// Command mirrormesh is the server and the command line of a mirror mesh.
//
// Each subcommand lives in its own file and adds itself with registerCommand.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/gctuning"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

func main() {
	gctuning.Start()
	wakeup.RandomizePhase()
	stopSignals := []os.Signal{syscall.SIGTERM}
	if !signal.Ignored(os.Interrupt) { // A script's background jobs ignore it, so that Ctrl-C reaches only the foreground.
		stopSignals = append(stopSignals, os.Interrupt)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	context.AfterFunc(ctx, stop) // A second signal terminates the process at once.
	exitCode := runCommandLine(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}
