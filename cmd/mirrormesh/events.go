package main

import (
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

func init() { registerCommand(newEventsCommand) }

// maxNamedObserverCount bounds the observers that a line of text names.
const maxNamedObserverCount = 2

func newEventsCommand(global *globalOptions) *cobra.Command {
	var sinceText string
	command := &cobra.Command{
		Use:   "events",
		Short: "Show what has happened to the archive",
		Long: `Show what has happened to the archive: servers that left, returned or were excluded,
losses of the quorum, files at risk, and repairs.

The logs of up to nine operators are merged, so an outage is shown even if the
server that you ask was down or cut off. The logs carry no proof.`,
		Example: `  mirrormesh events
  mirrormesh events --since 30d --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			age, err := parseAge(sinceText)
			if err != nil {
				return err
			}
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				since := time.Now().Add(-age)
				events, err := client.FetchEvents(command.Context(), archive, since)
				if err != nil {
					return err
				}
				return global.printResult(command, events, func(output io.Writer) { printEvents(output, events, since) })
			})
		},
	}
	command.Flags().StringVar(&sinceText, "since", "7d", "show the last `DURATION`, such as 90m, 12h or 30d")
	return command
}

var daysPattern = regexp.MustCompile(`^(\d{1,5})d$`)

// parseAge accepts a Go duration, or a number of days.
func parseAge(text string) (time.Duration, error) {
	durationText := text
	if match := daysPattern.FindStringSubmatch(text); match != nil {
		dayCount, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
		durationText = fmt.Sprintf("%dh", 24*dayCount)
	}
	age, err := time.ParseDuration(durationText)
	if err != nil || age <= 0 {
		return 0, newUsageError("--since=%q must be a positive duration, such as 90m, 12h or 30d", text)
	}
	return age, nil
}

func printEvents(output io.Writer, events report.Events, since time.Time) {
	if len(events.Events) == 0 {
		printLine(output, "No event was recorded since %s UTC.", since.UTC().Format(time.DateTime))
	} else {
		printLine(output, "TIME (UTC)\tEVENT\tSEEN BY\tDETAILS")
	}
	for _, event := range events.Events {
		observers := fmt.Sprintf("%d of %d", len(event.Observers), len(events.Observers))
		if len(event.Observers) <= maxNamedObserverCount {
			observers = joinServerNames(event.Observers)
		}
		printLine(output, "%s\t%s\t%s\t%s", event.Time.Format(time.DateTime), event.Kind, observers, escapeText(event.Text))
	}
	printLine(output, "\nThese are the unproven logs of %s.", joinServerNames(events.Observers))
	if events.RecordedSince.After(since) {
		printLine(output, "They begin at %s UTC. Earlier events are unknown.", events.RecordedSince.Format(time.DateTime))
	}
	printMissingServers(output, "No log from", events.MissingObservers)
}

func joinServerNames(servers []report.ServerName) string {
	names := make([]string, len(servers))
	for index, server := range servers {
		names[index] = escapeText(server.String())
	}
	return strings.Join(names, ", ")
}

func printMissingServers(output io.Writer, label string, servers []report.MissingServer) {
	for _, server := range servers {
		printLine(output, "%s %s: %s", label, escapeText(server.String()), escapeText(server.Reason))
	}
}
