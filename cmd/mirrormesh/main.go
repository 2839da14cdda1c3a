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
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process at once.
	exitCode := runCommandLine(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(exitCode)
}
