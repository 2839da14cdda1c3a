package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/demo"
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	options := testnet.Options{Topology: testnet.Topology{Seed: 1, OperatorCount: 12, ServerCount: 24}}
	command := &cobra.Command{
		Use:   "demo [DIRECTORY]",
		Short: "Publish a directory and read it under load while servers are killed and others cheat",
		Long: `Start a temporary mesh, publish DIRECTORY (default: the Go installation's src), and read it under
load while servers are killed and others cheat. The exit code is 1 if a promise breaks.`,
		Example: `  mirrormesh-testnet demo
  mirrormesh-testnet demo --accelerate 5 ~/datasets/survey`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := completeTopology(&options.Topology); err != nil {
				return err
			}
			if options.OperatorCount < demo.MinOperatorCount {
				return usageError{fmt.Errorf("operators=%d must be at least %d, so that repair has somewhere to copy to", options.OperatorCount, demo.MinOperatorCount)}
			}
			source, err := findDemoSource(arguments)
			if err != nil {
				return err
			}
			digests, err := dataset.HashTree(source)
			if err != nil {
				return err
			} else if len(digests) == 0 {
				return usageError{fmt.Errorf("%s holds no regular file", source)}
			}
			return runOnTemporaryNetwork(command, options, func(network *testnet.Network) error {
				return demo.Run(command.Context(), network, source, digests, command.OutOrStdout())
			})
		},
	}
	addNetworkFlags(command.Flags(), &options)
	return command
}

func findDemoSource(arguments []string) (string, error) {
	if len(arguments) == 1 {
		return filepath.EvalSymlinks(arguments[0])
	}
	output, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("find the Go installation (or name a directory): %w", err)
	}
	return filepath.EvalSymlinks(filepath.Join(strings.TrimSpace(string(output)), "src"))
}
