package main

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/catalog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
)

func init() { registerCommand(newGatewayCommand) }

func newGatewayCommand(global *globalOptions) *cobra.Command {
	var address string
	cacheSize := config.ByteSize(256 << 20)
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve the archive over HTTP on this machine, verifying every byte",
		Long: `gateway lets curl, wget, rclone, fsspec and browsers read the archive without trusting any mirror.
It verifies each path against a certified epoch and each byte against the file's hash.`,
		Example: `  mirrormesh gateway --listen 127.0.0.1:8080 &
  curl -O http://127.0.0.1:8080/files/surveys/2026/results.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) error {
				serverURLs, err := listServerURLs(global)
				if err != nil {
					return err
				}
				server, err := gateway.New(gateway.Config{
					Catalog:  catalog.NewClient(archive),
					Cache:    configureGatewayCache(cacheSize),
					Fallback: gateway.NewRelay(serverURLs),
					Logger:   slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)),
				})
				if err != nil {
					return err
				}
				listener, err := net.Listen("tcp", address)
				if err != nil {
					return fmt.Errorf("--listen=%q: %w", address, err)
				}
				url := "http://" + listener.Addr().String()
				err = global.printResult(command, map[string]string{"url": url}, func(output io.Writer) {
					printLine(output, "serving %s at %s/files/", archive.ArchiveName(), url)
				})
				if err != nil {
					_ = listener.Close()
					return err
				}
				return server.Serve(command.Context(), listener)
			})
		},
	}
	command.Flags().StringVar(&address, "listen", "127.0.0.1:8080", "`ADDRESS` to listen on, as HOST:PORT")
	command.Flags().Var(&cacheSize, "cache", "disk space for verified pieces of recently read files")
	return command
}

// configureGatewayCache expires idle pieces, because this gateway has no manifest in which to see
// that a file that nobody reads was retired.
func configureGatewayCache(size config.ByteSize) cache.Config {
	directory := findCacheDirectory()
	if os.MkdirAll(directory, 0o700) != nil {
		return cache.Config{} // Reads need no cache.
	}
	return cache.Config{Directory: filepath.Join(directory, "pieces"), CapacityBytes: int64(size), IdleTimeout: 10 * time.Minute}
}

// listServerURLs returns --server, if it is set, and then the servers of the archive file.
func listServerURLs(global *globalOptions) ([]string, error) {
	path, err := global.requireArchiveFile()
	if err != nil {
		return nil, err
	}
	file, err := trustfile.Load(path)
	if err != nil {
		return nil, err
	}
	if global.serverURL == "" {
		return file.ServerURLs, nil
	}
	return append([]string{global.serverURL}, file.ServerURLs...), nil
}
