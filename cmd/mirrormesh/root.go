package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

const archiveVariable = "MIRRORMESH_ARCHIVE"

// Exit codes. Scripts depend on these values.
const (
	exitSuccess      = 0
	exitFailure      = 1
	exitUsage        = 2
	exitNotFound     = 3
	exitRetired      = 4
	exitUnavailable  = 5
	exitVerification = 6
)

// version is set by the linker in release builds.
var version string

// globalOptions holds the flags that every command accepts. The fields are set before RunE runs.
type globalOptions struct {
	archiveFile string
	serverURL   string
	json        bool
	// manifestCacheBytes is client.Options.CacheBytes.
	manifestCacheBytes int64
	// listingName is client.Options.ListingName.
	listingName string
	// siteCacheURL is client.Options.SiteCacheURL.
	siteCacheURL string
	// noWait is client.Options.NoWait.
	noWait bool
	// isOneCommand is client.Options.IsOneCommand. Commands that change the archive set it.
	isOneCommand bool
}

// requireArchiveFile returns the path of the trust file, or a usage error if none is named.
func (g *globalOptions) requireArchiveFile() (string, error) {
	if g.archiveFile != "" {
		return g.archiveFile, nil
	}
	if path := os.Getenv(archiveVariable); path != "" {
		return path, nil
	}
	return "", newUsageError("no archive file: pass --archive FILE or set %s", archiveVariable)
}

var commandConstructors []func(*globalOptions) *cobra.Command

// registerCommand adds a top-level command. Call it from the init function of the command's file.
// Commands use RunE, print data to command.OutOrStdout and diagnostics to command.ErrOrStderr.
func registerCommand(constructor func(*globalOptions) *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

// exitError gives an error an explicit exit code.
type exitError struct {
	error
	exitCode int
}

func (e exitError) Unwrap() error { return e.error }

// withExitCode makes the process exit with exitCode if err is not nil.
// Errors that wrap a sentinel of package client do not need it.
func withExitCode(exitCode int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, exitCode}
}

// newUsageError reports invalid arguments or flags, with exit code 2.
func newUsageError(format string, arguments ...any) error {
	return withExitCode(exitUsage, fmt.Errorf(format, arguments...))
}

func selectExitCode(err error) int {
	if explicit, ok := errors.AsType[exitError](err); ok {
		return explicit.exitCode
	}
	switch {
	case errors.Is(err, client.ErrInvalidArgument), errors.Is(err, source.ErrIneffectiveExclude):
		return exitUsage
	case errors.Is(err, client.ErrVerification):
		return exitVerification
	case errors.Is(err, client.ErrRetired):
		return exitRetired
	case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrUnknownEpoch):
		return exitNotFound
	case errors.Is(err, client.ErrUnavailable):
		return exitUnavailable
	default:
		return exitFailure
	}
}

func newRootCommand() *cobra.Command {
	global := new(globalOptions)
	root := &cobra.Command{
		Use:   "mirrormesh",
		Short: "Read, publish and mirror a verifiable file archive",
		Long: `mirrormesh reads, publishes and mirrors a file archive whose mirrors audit each other.

Exit codes: 0 success, 1 other failure, 2 usage, 3 not found, 4 retired,
5 unavailable for now, 6 verification failed.`,
		Example: `  export MIRRORMESH_ARCHIVE=archive.json
  mirrormesh ls
  mirrormesh get surveys/2026/results.csv`,
		Version:       readVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&global.archiveFile, "archive", "", "trust `FILE` of the archive (default $"+archiveVariable+")")
	flags.StringVar(&global.serverURL, "server", "", "`URL` of the first server to contact; it is never trusted")
	flags.BoolVar(&global.json, "json", false, "print data as JSON")
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor(global))
	}
	return root
}

func readVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		return info.Main.Version
	}
	return version
}

// runCommandLine runs one command and returns its exit code.
func runCommandLine(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	output := &checkedWriter{writer: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	root.PersistentPreRunE = func(command *cobra.Command, operands []string) error {
		return checkArguments(command, arguments, operands)
	}
	started := false
	trackStart(root, &started)
	addCompletionCommand(root)
	command, err := root.ExecuteContextC(ctx)
	if writeErr := output.firstErr.Load(); err == nil && writeErr != nil {
		started, err = true, fmt.Errorf("the output is incomplete: %w", *writeErr)
	}
	if err == nil {
		return exitSuccess
	}
	exitCode := selectExitCode(err)
	if !started {
		exitCode = exitUsage // Cobra rejected the command name, a flag or the argument count.
	}
	for line := range strings.SplitSeq("mirrormesh: "+err.Error(), "\n") {
		_, _ = fmt.Fprintln(stderr, escapeText(line))
	}
	if exitCode == exitUsage {
		_, _ = fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exitCode
}

// trackStart sets *started when a command's own code begins, and makes a command group
// reject an unknown subcommand.
func trackStart(command *cobra.Command, started *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*started = true
			if err := resolvePathFlags(command); err != nil {
				return err
			}
			defer cancelOnHangup(command)()
			return run(command, arguments)
		}
	} else if command.HasParent() && command.Run == nil {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, subcommand := range command.Commands() {
		trackStart(subcommand, started)
	}
}
