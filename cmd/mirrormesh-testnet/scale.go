package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/scale"
)

const maxScaleFileCount = 100_000_000

func init() { registerCommand(newScaleCommand) }

func newScaleCommand() *cobra.Command {
	group := &cobra.Command{
		Use: "scale", Short: "Fill and load an archive of millions of generated files from several machines",
		Example: "  mirrormesh-testnet scale populate --dir /data/mesh --files 2000000 --part 0 --parts 8",
	}
	group.AddCommand(newPopulateCommand(), newSustainCommand(), newScaleReportCommand(), newUsageCommand())
	return group
}

// setArchiveRunner adds the flags that select the generated archive, and opens a publisher for run.
func setArchiveRunner(command *cobra.Command, run func(testnet.State, scale.Archive, *client.Publisher) error) *cobra.Command {
	var archive scale.Archive
	command.Flags().Uint64Var(&archive.Seed, "seed", 1, "seed of the generated files")
	command.Flags().IntVar(&archive.FileCount, "files", 2_000_000, "number of files in the whole archive")
	command.Flags().Int64Var(&archive.FileBytes, "file-bytes", 0, "size of each file; 0 has a median of 1.5 KiB, and 1 in 20,000 has 4 to 16 MiB")
	return setNetworkRunner(command, func(network *testnet.Network, _ []string) error {
		if archive.FileCount < 1 || archive.FileCount > maxScaleFileCount {
			return usageError{fmt.Errorf("files=%d must be from 1 to %d", archive.FileCount, maxScaleFileCount)}
		}
		state := network.State()
		archiveClient, err := client.Open(state.ArchiveFile, client.Options{})
		if err != nil {
			return err
		}
		return errors.Join(run(state, archive, archiveClient.NewPublisher(state.Topology.DeriveKey("publisher"))), archiveClient.Close())
	})
}

func newPopulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "populate", Short: "Publish one part of the generated archive", Args: cobra.NoArgs,
		Example: "  mirrormesh-testnet scale populate --dir /data/mesh --files 2000000 --part 0 --parts 8",
	}
	part, partCount := command.Flags().Int("part", 0, "index of this publisher's part"), command.Flags().Int("parts", 1, "number of parts")
	timeout := command.Flags().Duration("timeout", 3*time.Minute, "longest wait for one batch's certificate")
	return setArchiveRunner(command, func(_ testnet.State, archive scale.Archive, publisher *client.Publisher) error {
		if *part < 0 || *part >= *partCount {
			return usageError{fmt.Errorf("part=%d must be from 0 to below parts=%d", *part, *partCount)}
		}
		var savedCount atomic.Int64
		startTime := time.Now()
		publisher.Timeout = *timeout
		result, err := archive.Populate(command.Context(), publisher, *part, *partCount, client.PublishOptions{OnProgress: func(fileCount int, _ int64) {
			if total := savedCount.Add(int64(fileCount)); fileCount > 1 {
				fmt.Fprintf(command.ErrOrStderr(), "%.1f s: %d files\n", time.Since(startTime).Seconds(), total)
			}
		}})
		if err == nil {
			printResult(command, false, result)
		}
		return err
	})
}

func newSustainCommand() *cobra.Command {
	var workload scale.Workload
	command := &cobra.Command{
		Use: "sustain", Short: "Read the generated archive in open loop, check every answer, and write histograms", Args: cobra.NoArgs,
		Example: "  mirrormesh-testnet scale sustain --dir /data/mesh --generator 3 --rate 2500 --start-at 2030-01-01T12:00:00Z --output 3.json",
	}
	flags := command.Flags()
	flags.Uint64Var(&workload.Generator, "generator", 0, "number of this generator")
	flags.Float64Var(&workload.ReadsPerSecond, "rate", 1000, "reads per second")
	flags.Float64Var(&workload.SavesPerSecond, "save-rate", 0, "saves of one 16 KiB file per second")
	flags.DurationVar(&workload.Duration, "duration", time.Minute, "duration of the load")
	flags.TimeVar(&workload.StartTime, "start-at", time.Time{}, []string{time.RFC3339Nano}, "RFC 3339 `TIME` at which every generator starts")
	clientCount, outputPath := flags.Int("clients", 4, "number of independent clients"), flags.String("output", "", "report `FILE` to write")
	profilePath := flags.String("cpu-profile", "", "`FILE` for a CPU profile of the generator")
	requireFlags(command, "start-at", "output")
	return setArchiveRunner(command, func(state testnet.State, archive scale.Archive, publisher *client.Publisher) (err error) {
		requestCount := (workload.ReadsPerSecond + workload.SavesPerSecond) * workload.Duration.Seconds()
		if *clientCount < 1 || *clientCount > maxClientCount || requestCount > load.MaxRequestCount {
			return usageError{fmt.Errorf("clients=%d must be from 1 to %d, and requestCount=%.0f at most %d", *clientCount, maxClientCount, requestCount, load.MaxRequestCount)}
		}
		stopProfile, err := startCPUProfile(*profilePath)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, stopProfile()) }()
		var closeReaders func() error
		workload.MarkedCount = new(atomic.Int64)
		workload.Readers, closeReaders, err = load.OpenReaders(state, *clientCount, 0, workload.MarkedCount)
		if err != nil {
			return err
		}
		workload.Archive, workload.Publisher = archive, publisher
		report, err := workload.Run(command.Context())
		err = errors.Join(err, closeReaders())
		if err != nil {
			return err
		}
		data, err := json.Marshal(report)
		return errors.Join(err, os.WriteFile(*outputPath, data, 0o644))
	})
}

func newScaleReportCommand() *cobra.Command {
	var phases []string
	command := &cobra.Command{
		Use: "report FILE...", Short: "Sum the generators' reports; exit 1 if any answer was wrong", Args: cobra.MinimumNArgs(1),
		Example: "  mirrormesh-testnet scale report --phase warm-up=0 --phase steady=30 --phase partition=120 *.json",
		RunE: func(command *cobra.Command, paths []string) error {
			var sum scale.Report
			for _, path := range paths {
				var report scale.Report
				data, err := os.ReadFile(path)
				if err == nil {
					err = json.Unmarshal(data, &report)
				}
				err = errors.Join(err, sum.Merge(report))
				if err != nil {
					return fmt.Errorf("report %s: %w", path, err)
				}
			}
			return printScaleReport(command, &sum, phases)
		},
	}
	command.Flags().StringArrayVar(&phases, "phase", nil, "`NAME=SECOND` at which a phase starts; may be repeated, in order")
	return command
}

func printScaleReport(command *cobra.Command, report *scale.Report, phases []string) error {
	starts := make([]int, len(phases), len(phases)+1)
	for index, phase := range phases {
		_, text, _ := strings.Cut(phase, "=")
		start, err := strconv.ParseUint(text, 10, 31)
		starts[index] = int(start)
		if err != nil {
			return usageError{fmt.Errorf("phase=%q must have the form NAME=SECOND", phase)}
		}
	}
	output := command.OutOrStdout()
	for _, message := range report.Errors {
		fmt.Fprintln(command.ErrOrStderr(), message)
	}
	starts = append(starts, math.MaxInt)
	for index, phase := range phases {
		fmt.Fprintf(output, "%s\n%s", phase, report.Summarize(starts[index], starts[index+1]))
	}
	fmt.Fprintf(output, "all\n%swrong answers: %d\n", report.Summarize(0, math.MaxInt), report.WrongCount)
	if report.WrongCount > 0 {
		return errors.New("a read returned wrong bytes")
	}
	return nil
}

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "usage", Short: "Print the resource use of each running server of this host, as JSON Lines", Args: cobra.NoArgs,
		Example: "  mirrormesh-testnet scale usage --dir /data/mesh --duration 60s",
	}
	duration := command.Flags().Duration("duration", time.Minute, "measured time")
	return setNetworkRunner(command, func(network *testnet.Network, _ []string) error {
		servers := network.State().Select(testnet.Server.IsRunning)
		before := make([]testnet.Usage, len(servers))
		for index, server := range servers {
			var err error
			before[index], err = testnet.ReadUsage(server.PID)
			if err != nil {
				return err
			}
		}
		if err := testnet.Sleep(command.Context(), *duration); err != nil {
			return err
		}
		for index, server := range servers {
			after, err := testnet.ReadUsage(server.PID)
			if err == nil {
				err = json.NewEncoder(command.OutOrStdout()).Encode(map[string]any{
					"name": server.Name, "voter": server.Voter, "sybil": server.Sybil,
					"resident_bytes": after.ResidentBytes, "anonymous_bytes": after.AnonymousBytes,
					"cpu_percent":                100 * (after.CPUTime - before[index].CPUTime).Seconds() / duration.Seconds(),
					"read_bytes_per_second":      float64(after.ReadBytes-before[index].ReadBytes) / duration.Seconds(),
					"written_bytes_per_second":   float64(after.WrittenBytes-before[index].WrittenBytes) / duration.Seconds(),
					"disk_read_bytes_per_second": float64(after.DiskReadBytes-before[index].DiskReadBytes) / duration.Seconds(),
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
