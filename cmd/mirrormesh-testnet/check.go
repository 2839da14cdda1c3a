package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
)

func init() { registerCommand(newCheckCommand) }

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check records of one mesh against every promise; exit 1 on a violation",
		Example: `  mirrormesh-testnet check record.jsonl
  mirrormesh-testnet check a.jsonl b.jsonl --cheats 3,17 --fault down:1799391600:1799391720:100-159`,
		Args: cobra.MinimumNArgs(1),
	}
	printJSON := command.Flags().Bool("json", false, "print the verdicts as JSON")
	parseFaults := addFaultFlags(command)
	command.RunE = func(_ *cobra.Command, paths []string) error {
		var records []history.Record
		for _, path := range paths {
			record, err := readRecord(path)
			if err != nil {
				return fmt.Errorf("record %s: %w", path, err)
			}
			records = append(records, record)
		}
		faults, err := parseFaults(records[0].Header.Servers)
		if err != nil {
			return usageError{err}
		}
		report, err := history.Check(records, faults)
		if err != nil {
			return err
		}
		printResult(command, *printJSON, report)
		return report.Err()
	}
	return command
}

func readRecord(path string) (history.Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return history.Record{}, err
	}
	defer func() { _ = file.Close() }() // It is only read.
	return history.Parse(textfile.NewReader(file))
}

// addFaultFlags defines --cheats and --fault, and returns the function that parses their values.
func addFaultFlags(command *cobra.Command) func([]history.Server) ([]history.Event, error) {
	cheats := command.Flags().String("cheats", "", "`SERVERS` that may cheat at any time: names, indexes or FIRST-LAST, separated by commas")
	faults := command.Flags().StringArray("fault", nil, "a fault as `KIND:START:END:SERVERS`; KIND is down, partition, impaired or cheat=NAME, times are Unix seconds")
	return func(servers []history.Server) (events []history.Event, err error) {
		if *cheats != "" {
			event, err := history.ParseCheats(*cheats, servers)
			if err != nil {
				return nil, err
			}
			events = append(events, event)
		}
		for _, text := range *faults {
			event, err := history.ParseFault(text, servers)
			if err != nil {
				return nil, err
			}
			events = append(events, event)
		}
		return events, nil
	}
}
