package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history/recorder"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func init() { registerCommand(newRecordCommand) }

func newRecordCommand() *cobra.Command {
	var options recorder.Options
	var duration time.Duration
	var outputPath string
	command := &cobra.Command{
		Use:   "record",
		Short: "Read, write and poll a mesh as its clients do, and write a record for check",
		Long: `Read, write and poll a mesh as its clients do, and write a record for check.

It needs only the servers' public URLs, and publishes under a new directory in check/. Faults and
cheats that testnet.json shows are recorded. Name any others here or in check.`,
		Example: "  mirrormesh-testnet record --dir /tmp/mesh --duration 10m --output record.jsonl",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.DurationVar(&duration, "duration", 0, "length of the record")
	flags.StringVar(&outputPath, "output", "", "record `FILE` to write")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the workload and of the choice of observers")
	flags.Float64Var(&options.ReadsPerSecond, "read-rate", 50, "reads a second")
	flags.Float64Var(&options.WritesPerSecond, "write-rate", 1, "publishes, replacements and retirements a second")
	flags.DurationVar(&options.WriteDuration, "write-duration", 0, "time after which no write starts; 0 writes throughout")
	flags.IntVar(&options.FileCount, "files", 256, "files to publish first, whose holders the observers poll")
	flags.IntVar(&options.ObserverCount, "observers", 8, "servers whose states, evidence and holders are polled")
	flags.BoolVar(&options.HasExternalFaults, "external-faults", false, "testnet.json may lack faults (implied if a server is on another host)")
	flags.BoolVar(&options.RecordsRedirects, "redirects", false, "also run gateway --redirect on this machine, and record where it sends readers")
	flags.BoolVar(&options.SharesPaths, "shared-paths", false, "also let several writers and readers use the same paths")
	parseFaults := addFaultFlags(command)
	requireFlags(command, "duration", "output")
	return setNetworkRunner(command, func(network *testnet.Network, _ []string) (err error) {
		options.Faults, err = parseFaults(recorder.ListServers(network.State()))
		if duration <= 0 {
			err = fmt.Errorf("duration=%v must be above 0", duration)
		}
		if err := errors.Join(err, options.Validate()); err != nil {
			return usageError{err}
		}
		output, err := os.Create(outputPath)
		if err != nil {
			return err
		}
		options.OnReady = func() {
			fmt.Fprintf(command.ErrOrStderr(), "%d files are saved; the load has started\n", options.FileCount)
		}
		ctx, cancel := context.WithTimeout(command.Context(), duration)
		defer cancel()
		return errors.Join(recorder.Run(ctx, network, options, output), output.Close())
	})
}
