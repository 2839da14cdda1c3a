package main

import (
	"bytes"
	"errors"
	"os"
	"runtime/pprof"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/byzantine"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/widearea"
)

func newRunCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "run", Short: "Run reads, saves and faults; run it on every machine, and the first prints the report", Args: cobra.NoArgs,
		Example: "  mirrormesh-testnet wide-area run --dir /data/mesh --seed 1 --event crowd --output run-1",
	}
	scenario := widearea.DefaultScenario()
	addScenarioFlags(command.Flags(), &scenario)
	outputDirectory := command.Flags().String("output", "", "`DIRECTORY` for results.gob and record.jsonl; its faults.txt declares external faults")
	profilePath := command.Flags().String("cpu-profile", "", "`FILE` for a CPU profile of this machine's readers")
	requireFlags(command, "seed", "output")
	return setMeshRunner(command, func(mesh *widearea.Mesh) error {
		err := scenario.Validate()
		for _, kind := range append(strings.Fields(scenario.SybilKind), scenario.CheatKinds...) {
			err = errors.Join(err, byzantine.ValidateKind(kind))
		}
		if err != nil {
			return usageError{err}
		}
		stopProfile, err := startCPUProfile(*profilePath)
		if err != nil {
			return err
		}
		results, err := mesh.Run(command.Context(), scenario, *outputDirectory)
		err = errors.Join(err, stopProfile())
		if len(results) > 0 && mesh.IsCoordinator() {
			err = errors.Join(err, printWideAreaReport(command, results, false))
		}
		return err
	})
}

// startCPUProfile profiles this process until stop, which writes the profile to path. An empty path does nothing.
func startCPUProfile(path string) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	var profile bytes.Buffer
	return func() error {
		pprof.StopCPUProfile()
		return os.WriteFile(path, profile.Bytes(), 0o644)
	}, pprof.StartCPUProfile(&profile)
}

func addScenarioFlags(flags *pflag.FlagSet, s *widearea.Scenario) {
	flags.Uint64Var(&s.Seed, "seed", 0, "seed of the popularity, the trace and the faults; use a new one for each reported run")
	flags.DurationVar(&s.Duration, "duration", s.Duration, "time during which reads start")
	flags.Float64Var(&s.RateMultiple, "rate", s.RateMultiple, "multiple of the reference rate, 33 reads a second for each server")
	flags.Float64Var(&s.ZipfExponent, "zipf", s.ZipfExponent, "exponent of the popularity; 0 is uniform")
	flags.Float64Var(&s.OneShotFraction, "one-shot", s.OneShotFraction, "fraction of the reads that use a new client")
	flags.Float64Var(&s.PlainFraction, "plain", s.PlainFraction, "fraction of the reads that use plain HTTP on a new connection to a fast mirror of the region")
	flags.Float64Var(&s.MissFraction, "misses", 0, "fraction of the reads that name an absent path")
	flags.Int64Var(&s.RangeBytes, "range-bytes", 0, "read random ranges of this length, from the files above 4 MiB")
	flags.Float64Var(&s.OfflineFraction, "offline", s.OfflineFraction, "fraction of the servers that are paused or killed, for 2 minutes each")
	flags.Float64Var(&s.CheatFraction, "cheating", s.CheatFraction, "fraction of the servers that cheat")
	flags.StringSliceVar(&s.CheatKinds, "cheat-kinds", s.CheatKinds, "kinds that the cheats take in turn; one that leaves evidence stays excluded in later runs")
	flags.StringVar(&s.SybilKind, "sybil-kind", s.SybilKind, "kind of cheat of every Sybil server, or empty")
	flags.Float64Var(&s.SavesPerSecond, "saves", s.SavesPerSecond, "saves of one 16 KiB file a second")
	flags.StringVar(&s.Event, "event", "", "one of "+strings.Join(widearea.EventNames, ", "))
	flags.DurationVar(&s.EventStart, "event-start", s.EventStart, "time from the first read to the event")
	flags.DurationVar(&s.EventDuration, "event-duration", 0, "length of the event; 0 is the rest of the run")
	flags.Int64Var(&s.CrowdFileBytes, "crowd-bytes", s.CrowdFileBytes, "size of the new file that a crowd reads")
	flags.Float64Var(&s.BurstMultiple, "burst-multiple", s.BurstMultiple, "factor by which a burst raises the rate")
	flags.StringVar(&s.LostRegion, "lost-region", s.LostRegion, "region of lose-region")
	flags.StringVar(&s.UpgradeDirectory, "upgrade-bin", "", "`DIRECTORY` with the programs that an upgrade starts")
	flags.BoolVar(&s.IsPeer, "peer", false, "read from nginx mirrors behind a redirector instead; nginx must be on PATH")
	flags.BoolVar(&s.IsRecorded, "record", false, "run the recorder beside the load, and check its record")
	flags.IntVar(&s.RecordedFileCount, "record-files", s.RecordedFileCount, "number of files that the recorder saves first and reads again at the end")
	flags.IntVar(&s.ReaderStride, "reader-stride", s.ReaderStride, "only one of this many reader machines reads, so each carries that multiple of the load")
	flags.BoolVar(&s.IsReadersOnly, "readers-only", false, "leave the servers' machines out, so that they can lose power")
	flags.DurationVar(&s.SettleTimeout, "settle-timeout", s.SettleTimeout, "longest wait, before the run, until every server is verified")
}

func newWideAreaReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "report FILE...", Short: "Print the report of a run again; exit 1 if an answer was wrong", Args: cobra.MinimumNArgs(1),
		Example: "  mirrormesh-testnet wide-area report --samples run-1/results.gob",
	}
	printSamples := command.Flags().Bool("samples", false, "print one tab-separated row for each request instead")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		results, err := widearea.ReadResults(paths)
		if err != nil {
			return err
		}
		return printWideAreaReport(command, results, *printSamples)
	}
	return command
}

func printWideAreaReport(command *cobra.Command, results []widearea.Result, printSamples bool) error {
	report, err := widearea.NewReport(results)
	if err != nil {
		return err
	}
	if printSamples {
		return errors.Join(report.WriteSamples(command.OutOrStdout()), report.Check())
	}
	printResult(command, false, report)
	return report.Check()
}
