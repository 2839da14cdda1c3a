package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/widearea"
)

func addDataSetsFlag(flags *pflag.FlagSet, dataSets *[]dataset.Specification, usage string) {
	flags.Func("data-sets", usage+", as a `LIST` of large, mixed, chunks, flat and million, each with an optional :SCALE", func(list string) error {
		*dataSets = nil
		for text := range strings.SplitSeq(list, ",") {
			*dataSets = append(*dataSets, dataset.Specification(text))
		}
		return nil
	})
}

func newTransferCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "transfer [-- COMMAND...]", Short: "Time downloads and publishes of data sets; run it on the coordinator of a mesh in namespaces",
		Example: "  benchmarks/data-sets.sh --cases get,rsync --region asia",
	}
	var options widearea.TransferOptions
	flags := command.Flags()
	flags.StringSliceVar(&options.Cases, "cases", []string{"control", "get", "rsync", "rclone"},
		"any of "+strings.Join(widearea.TransferCaseNames, ", ")+"; COMMAND copies $DATA_SET to $OUTPUT")
	addDataSetsFlag(flags, &options.DataSets, "data sets to transfer instead of the mesh's")
	flags.StringVar(&options.Region, "region", "eu", "region of the clients and of the peers' mirror")
	flags.IntVar(&options.LinkMbit, "link-mbit", 4000, "link rate of each client: 1000 or 4000")
	flags.IntVar(&options.ClientCount, "clients", 1, "number of clients that transfer at the same time")
	flags.IntVar(&options.RepeatCount, "repeats", 1, "number of runs of each case and data set; 0, the default of --beside-load, repeats until its reads end")
	flags.DurationVar(&options.ReplicationTimeout, "replication-timeout", 30*time.Second, "longest wait for the last copy after a publish has returned")
	flags.StringVar(&options.Program, "program", "", "`FILE` of the clients' mirrormesh (default: the servers')")
	flags.StringVar(&options.ClientDirectory, "client-directory", "", "`DIRECTORY` for the clients' files (default: the mesh's)")
	flags.StringVar(&options.LoadDirectory, "beside-load", "", "`DIRECTORY` to create when a client is ready; one case, by default get, starts with the reads of the run that writes there")
	return setMeshRunner(command, func(mesh *widearea.Mesh) error {
		options.Command = flags.Args()
		if options.LoadDirectory != "" && !flags.Changed("cases") {
			options.Cases = []string{"get"}
		}
		if options.LoadDirectory != "" && !flags.Changed("repeats") {
			options.RepeatCount = 0
		}
		if err := options.Validate(); err != nil {
			return usageError{err}
		}
		report, err := mesh.MeasureTransfers(command.Context(), options)
		printResult(command, false, report)
		return err
	})
}
