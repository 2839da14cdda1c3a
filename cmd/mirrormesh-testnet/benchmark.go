package main

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/byzantine"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/benchmark"
)

func init() { registerCommand(newBenchmarkCommand) }

func newBenchmarkCommand() *cobra.Command {
	options := benchmark.DefaultOptions()
	networkOptions := testnet.Options{Topology: testnet.Topology{Seed: options.Seed, OperatorCount: 15, ServerCount: 60}}
	var printJSON bool
	command := &cobra.Command{
		Use:   "benchmark",
		Short: "Measure reads, saves and idle cost on a mesh with offline servers and cheats",
		Long: `Measure reads, saves and idle cost on a mesh with offline servers and cheats. It needs Linux.

Without --dir, it starts a mesh in a temporary directory and deletes it afterwards.
With --dir, it uses the running mesh there and reuses the data of earlier runs.
Progress goes to standard error, and the summary to standard output.`,
		Example: `  mirrormesh-testnet benchmark
  mirrormesh-testnet benchmark --operators 150 --servers 600 --cases all
  mirrormesh-testnet benchmark --dir /tmp/mesh --cases mixed --duration 10s --cheating 0`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if slices.Equal(options.Cases, []string{"all"}) {
				options.Cases = benchmark.ListCases()
			}
			options.Seed, options.Progress = networkOptions.Seed, command.ErrOrStderr()
			err := errors.Join(options.Validate(), completeTopology(&networkOptions.Topology))
			for _, kind := range options.CheatKinds {
				err = errors.Join(err, byzantine.ValidateKind(kind))
			}
			if err != nil {
				return usageError{err}
			}
			runBenchmark := func(network *testnet.Network) error {
				report, err := benchmark.Run(command.Context(), network, options)
				if err != nil {
					return err
				}
				printResult(command, printJSON, report)
				return report.CheckPromises()
			}
			if networkOptions.Directory == "" {
				return runOnTemporaryNetwork(command, networkOptions, runBenchmark)
			}
			network, err := testnet.Open(networkOptions.Directory)
			if err != nil {
				return err
			}
			return runBenchmark(network)
		},
	}
	flags := command.Flags()
	flags.StringVar(&networkOptions.Directory, "dir", "", "`DIRECTORY` of a running test network")
	flags.BoolVar(&printJSON, "json", false, "print the summary as JSON")
	addNetworkFlags(flags, &networkOptions)
	addWorkloadFlags(flags, &options)
	return command
}

func addWorkloadFlags(flags *pflag.FlagSet, o *benchmark.Options) {
	flags.StringSliceVar(&o.Cases, "cases", o.Cases, "all, or some of: "+strings.Join(benchmark.ListCases(), ","))
	flags.IntVar(&o.Rate, "rate", o.Rate, "reads per second")
	flags.IntVar(&o.FileCount, "files", o.FileCount, "number of files in the mixed data set, and in the cold one")
	flags.Int64Var(&o.FileBytes, "file-bytes", o.FileBytes, "size of those files; 0 is log-normal with a median of 16 KiB, up to 8 MiB")
	flags.IntVar(&o.LargeFileCount, "large-files", o.LargeFileCount, "number of 1 MiB files")
	flags.Int64Var(&o.HugeFileBytes, "huge-file-bytes", o.HugeFileBytes, "size of the file of the range-huge case")
	flags.IntVar(&o.ProcessCount, "processes", o.ProcessCount, "number of load generator processes")
	flags.IntVar(&o.ClientsPerProcess, "clients", o.ClientsPerProcess, "number of independent clients in each of them")
	flags.DurationVar(&o.WarmupDuration, "warmup", o.WarmupDuration, "load before each read case, reported apart")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "measured time of each read case")
	flags.DurationVar(&o.IdleDuration, "idle-duration", o.IdleDuration, "measured time of the idle case")
	flags.Float64Var(&o.OfflineFraction, "offline", o.OfflineFraction, "fraction of the servers that are offline at any time")
	flags.DurationVar(&o.Downtime, "downtime", o.Downtime, "time for which each of them stays offline")
	flags.Float64Var(&o.CheatFraction, "cheating", o.CheatFraction, "fraction of the servers that cheat")
	flags.StringSliceVar(&o.CheatKinds, "cheat-kinds", o.CheatKinds, "kinds that the cheats take in turn")
	flags.DurationVar(&o.SaveInterval, "save-interval", o.SaveInterval, "time between background saves; 0 saves nothing")
}
