package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/export"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
)

func init() { registerCommand(newReportCommand) }

const defaultReportDayCount = 30

func newReportCommand(global *globalOptions) *cobra.Command {
	var fromText, toText string
	var isCSV bool
	var omittedOperators []string
	command := &cobra.Command{
		Use:   "report",
		Short: "Show the downloads, and each operator's contribution",
		Long: `Show the downloads and bytes by data set and day, and each operator's audited bytes,
free space, served bytes and availability.

A download is a reader's request for a file from its first byte. Days are in UTC.
Every server is asked. The counts are the servers' own statements, and carry no proof.`,
		Example: `  mirrormesh report
  mirrormesh report --from 2026-01-01 --to 2026-12-31 --csv > 2026.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			from, to, err := parseReportDays(fromText, toText, usage.GetDay(time.Now()))
			if err != nil {
				return err
			}
			if isCSV && global.json {
				return newUsageError("pass only one of --csv and --json")
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				result, err := client.FetchUsage(command.Context(), archive, from.Start(), to.Start(), omittedOperators...)
				if err != nil {
					return err
				}
				if isCSV {
					return export.WriteUsageCSV(command.OutOrStdout(), result)
				}
				return global.printResult(command, result, func(output io.Writer) { printReport(output, result) })
			})
		},
	}
	command.Flags().StringVar(&fromText, "from", "", "the first `DATE`, as YYYY-MM-DD (default: 29 days before --to)")
	command.Flags().StringVar(&toText, "to", "", "the last `DATE` (default: today)")
	command.Flags().BoolVar(&isCSV, "csv", false, "print one CSV table")
	command.Flags().StringArrayVar(&omittedOperators, "omit-operator", nil, "leave out the statements of the operator `NAME`; repeatable")
	return command
}

// parseReportDays ends the range today at the latest.
func parseReportDays(fromText, toText string, today usage.Day) (from, to usage.Day, err error) {
	if to = today; toText != "" {
		if to, err = usage.ParseDay(toText); err != nil {
			return 0, 0, newUsageError("--to: %v", err)
		}
	}
	to = min(to, today)
	if from = to - defaultReportDayCount + 1; fromText != "" {
		if from, err = usage.ParseDay(fromText); err != nil {
			return 0, 0, newUsageError("--from: %v", err)
		}
	}
	if from > to {
		return 0, 0, newUsageError("--from=%s must not be after %s, the earlier of --to and today in UTC", from, to)
	}
	return from, to, nil
}

func formatInteger(number int64) string { return strconv.FormatInt(number, 10) }

// formatStated returns "unknown" for a nil number.
func formatStated(number *int64, isLowerBound bool, format func(int64) string) string {
	switch {
	case number == nil:
		return "unknown"
	case isLowerBound:
		return ">= " + format(*number)
	}
	return format(*number)
}

func printReport(output io.Writer, result report.Usage) {
	printLine(output, "%s, %s to %s (UTC)\n%s\n", escapeText(result.Archive), result.From, result.To, result.Notice)
	isIncomplete := len(result.MissingServers) > 0
	printLine(output, "Downloads: %s\nBytes: %s", formatStated(result.DownloadCount, isIncomplete, formatInteger), formatStated(result.ByteCount, isIncomplete, formatBytes))
	if result.CountedSince > result.From {
		printLine(output, "The counts begin on %s. Earlier days are unknown.", result.CountedSince)
	}
	if isIncomplete {
		printLine(output, "The counts of %d of the servers are missing or incomplete. They are named at the end.", len(result.MissingServers))
	}
	printLine(output, "\nOPERATOR\tANSWERED\tAUDITED\tFREE\tDOWNLOADS\tSERVED\tAVAILABILITY")
	for _, row := range result.Operators {
		availability, lacksServers := "unknown", row.AnsweredCount < row.ServerCount
		if row.Availability != nil {
			availability = fmt.Sprintf("%.2f%%", math.Floor(*row.Availability*10_000)/100) // An outage never rounds to 100%.
		}
		// An excluded or removed server is missing, although it is not among ServerCount.
		lacksCounts := row.CountedSince > result.CountedSince || slices.ContainsFunc(result.MissingServers, func(server report.MissingServer) bool { return server.Operator == row.Operator })
		printLine(output, "%s\t%d of %d\t%s\t%s\t%s\t%s\t%s", escapeText(row.Operator), row.AnsweredCount, row.ServerCount, formatBytes(row.AuditedBytes),
			formatStated(row.FreeBytes, lacksServers, formatBytes), formatStated(row.DownloadCount, lacksCounts, formatInteger),
			formatStated(row.ServedBytes, lacksCounts, formatBytes), availability)
	}
	if len(result.Days) > 0 {
		printLine(output, "\nDAY\tDOWNLOADS\tBYTES\tDATA SET")
	}
	for _, rows := range [][]report.DataSetUsage{result.DataSets, result.Days} {
		for _, row := range rows {
			printLine(output, "%s\t%s\t%s\t%s", cmp.Or(row.Day, "total"), formatStated(&row.DownloadCount, isIncomplete, formatInteger),
				formatStated(&row.ByteCount, isIncomplete, formatBytes), escapeText(cmp.Or(row.DataSet, "(no data set)")))
		}
	}
	if isIncomplete {
		printLine(output, "")
	}
	printMissingServers(output, "No complete statement from", result.MissingServers)
}
