package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
)

// reloadTimeout bounds the wait for a server to restart its services.
const reloadTimeout = time.Minute

func init() { registerCommand(newAdoptCommand) }

func newAdoptCommand(global *globalOptions) *cobra.Command {
	return attachLocalServer(&cobra.Command{
		Use:   "adopt DIRECTORY",
		Short: "Serve an existing copy of the files in place",
		Long: `Serve an existing copy of the files, such as an rsync tree, in place. The command adds DIRECTORY to
the configuration and has the running server hash it. The tree is never modified, and a
file in it is served only if the archive has the same content. It is copied only when the servers
that keep copies of their own are draining or lost. Repeat the command after an rsync
run; the server also notices changes by itself. For a new server, use 'mirrormesh join --adopt'.`,
		Example: "  mirrormesh adopt /srv/mirror/climate --config /etc/mirrormesh/config.toml",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, server *localServer, arguments []string) error {
		if err := server.addAdoptDirectory(command.Context(), arguments[0]); err != nil {
			return err
		}
		describe := func(status holdings.AdoptStatus) string {
			return fmt.Sprintf("Found %d files (%s); %d unreadable or being written", status.FileCount, formatBytes(status.ByteCount), status.SkippedCount)
		}
		status, err := runServerTask(command, server, node.ControlAdoptRoute, describe)
		if err != nil {
			return err
		}
		return global.printResult(command, status, func(output io.Writer) { printLine(output, "%s", describe(status)) })
	})
}

// addAdoptDirectory returns once the server runs with directory in its configuration.
func (s *localServer) addAdoptDirectory(ctx context.Context, directory string) error {
	directory, err := makeAbsolute(directory)
	if err != nil {
		return err
	}
	if info, err := os.Stat(directory); err != nil || !info.IsDir() {
		return newUsageError("%s is not a directory", directory)
	}
	if err := config.AddAdoptDirectory(s.configFile, directory); err != nil {
		return err
	}
	if err := s.call(ctx, http.MethodPost, node.ControlReloadRoute, new(struct{})); err != nil {
		return fmt.Errorf("%s now lists the directory, which takes effect when the server starts: %w", s.configFile, err)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, reloadTimeout, fmt.Errorf("the server did not reload within timeout=%v; see its log", reloadTimeout))
	defer cancel()
	return pollUntil(ctx, func() (bool, error) {
		var status node.ControlStatus
		return s.call(ctx, http.MethodGet, node.ControlStatusRoute, &status) == nil && slices.Contains(status.AdoptDirectories, directory), nil
	})
}
