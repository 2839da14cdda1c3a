package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const maxClientCount = 4096

func init() { registerCommand(newLoadCommand) }

func newLoadCommand() *cobra.Command {
	var options load.Options
	var tracePath, historyPath string
	var clientCount, readsPerClient int
	var digestAll, printJSON bool
	command := &cobra.Command{
		Use:   "load",
		Short: "Replay a trace of reads in open loop through the client library",
		Long: `Replay a trace of reads in open loop through the client library.

The trace is tab-separated with a header: offset_us, path (or blake3:HEX or sha256:HEX) and
optionally byte_range (FIRST-LAST, FIRST- or -LENGTH). The history has one JSON line for each row.
A failed read is recorded there, and does not change the exit code.`,
		Example: "  mirrormesh-testnet load --dir /tmp/mesh --trace trace.tsv --history history.jsonl --digest",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&tracePath, "trace", "", "trace `FILE` to read")
	flags.StringVar(&historyPath, "history", "", "history `FILE` to write")
	flags.IntVar(&clientCount, "clients", 8, "number of independent clients, which take the rows in turn; a wide-area mesh spreads them over its regions")
	flags.IntVar(&readsPerClient, "reads-per-client", 0, "replace each client by a new one, with no state, after `N` reads; 0 never does")
	flags.DurationVar(&options.Timeout, "timeout", time.Minute, "time after its scheduled start at which a read fails")
	flags.BoolVar(&digestAll, "digest", false, "record the SHA-256 of the delivered bytes")
	flags.IntVar(&options.DigestInterval, "digest-interval", 0, "record it only for every `N`th row")
	flags.TimeVar(&options.StartTime, "start-at", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 `TIME` of offset 0, to align several generators (default: now)")
	flags.BoolVar(&printJSON, "json", false, "print the summary as JSON")
	requireFlags(command, "trace", "history")
	command.MarkFlagsMutuallyExclusive("digest", "digest-interval")
	return setNetworkRunner(command, func(network *testnet.Network, _ []string) error {
		if clientCount < 1 || clientCount > maxClientCount || options.Timeout <= 0 {
			return usageError{fmt.Errorf("clients=%d must be from 1 to %d, and timeout=%v above 0", clientCount, maxClientCount, options.Timeout)}
		}
		if readsPerClient < 0 {
			return usageError{fmt.Errorf("reads-per-client=%d must not be negative", readsPerClient)}
		}
		if digestAll {
			options.DigestInterval = 1
		}
		requests, err := readTrace(tracePath, historyPath)
		if err != nil {
			return err
		}
		history, err := os.Create(historyPath)
		if err != nil {
			return err
		}
		var closeReaders func() error
		options.Readers, closeReaders, err = load.OpenReaders(network.State(), clientCount, readsPerClient, nil)
		if err != nil {
			return errors.Join(err, history.Close())
		}
		records := load.Replay(command.Context(), requests, options)
		if err := errors.Join(load.WriteHistory(history, records), history.Close(), closeReaders()); err != nil {
			return err
		}
		printResult(command, printJSON, load.Summarize(records, options.Timeout.Microseconds()))
		return context.Cause(command.Context())
	})
}

// readTrace refuses a trace that the history would overwrite.
func readTrace(tracePath, historyPath string) ([]load.Request, error) {
	trace, err := os.Open(tracePath)
	if err != nil {
		return nil, err
	}
	defer func() { _ = trace.Close() }() // It is only read.
	traceInfo, traceErr := trace.Stat()
	if historyInfo, err := os.Stat(historyPath); traceErr == nil && err == nil && os.SameFile(traceInfo, historyInfo) {
		return nil, usageError{fmt.Errorf("--trace and --history both name %s", tracePath)}
	}
	requests, err := load.ParseTrace(trace)
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", tracePath, err)
	}
	return requests, nil
}
