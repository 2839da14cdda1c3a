// Command mirrormesh-testnet runs test networks of mirrormesh servers: it starts them, injects
// faults and cheats, generates load and checks the results.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Call it from the init function of the command's file.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// usageError is an invalid argument that a command's own code found.
type usageError struct{ error }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	exitCode := runCommandLine(ctx)
	stop()
	os.Exit(exitCode)
}

func runCommandLine(ctx context.Context) int {
	started := false
	root := &cobra.Command{
		Use:   "mirrormesh-testnet",
		Short: "Run a mirrormesh archive as real processes, with faults, cheats and load",
		Example: `  mirrormesh-testnet up --dir /tmp/mesh --operators 7 --servers 14
  mirrormesh-testnet fault --dir /tmp/mesh kill server-003
  mirrormesh-testnet down --dir /tmp/mesh`,
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups())
			started = err == nil
			return err
		},
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "mirrormesh-testnet:", err)
	if _, isUsage := errors.AsType[usageError](err); isUsage || !started {
		fmt.Fprintf(os.Stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	return exitFailure
}

// requireFlags marks flags that the command has just defined as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

// setNetworkRunner gives command the required flag --dir, and makes it call run on that network.
func setNetworkRunner(command *cobra.Command, run func(network *testnet.Network, arguments []string) error) *cobra.Command {
	directory := command.Flags().String("dir", "", "`DIRECTORY` of the test network")
	requireFlags(command, "dir")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		network, err := testnet.Open(*directory)
		if err != nil {
			return err
		}
		return run(network, arguments)
	}
	return command
}

// printResult writes result to standard output, as JSON or as text.
func printResult(command *cobra.Command, asJSON bool, result fmt.Stringer) {
	if asJSON {
		fmt.Fprintf(command.OutOrStdout(), "%s", textfile.EncodeJSON(result))
	} else {
		fmt.Fprintln(command.OutOrStdout(), result)
	}
}
