package main

import (
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

const cacheDirectoryVariable = "MIRRORMESH_CACHE"

// busyTimeout is how long a command waits for overloaded mirrors. Its user prefers a wait to a failure.
const busyTimeout = 2 * time.Minute

// findCacheDirectory returns "" if the user has no cache directory.
func findCacheDirectory() string {
	if directory := os.Getenv(cacheDirectoryVariable); directory != "" {
		if resolved, err := resolveParentSegments(directory); err == nil {
			return resolved
		}
		return directory
	}
	userDirectory, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(userDirectory, "mirrormesh")
}

// addNoWaitFlag adds --no-wait to a command that changes the archive.
func addNoWaitFlag(command *cobra.Command, global *globalOptions) {
	command.Flags().BoolVar(&global.noWait, "no-wait", false, "return once the change is saved, up to 4 s before every reader sees the change")
}

// openClient opens the archive that the global flags name. The client remembers the newest epoch
// in the user's cache directory, and warns on diagnostics when it cannot confirm that epoch.
func (g *globalOptions) openClient(diagnostics io.Writer) (*client.Client, error) {
	archiveFile, err := g.requireArchiveFile()
	if err != nil {
		return nil, err
	}
	options := client.Options{
		ServerURL: g.serverURL, StateDirectory: findCacheDirectory(), BusyTimeout: busyTimeout, CacheBytes: g.manifestCacheBytes,
		NoWait: g.noWait, IsOneCommand: g.isOneCommand, ListingName: g.listingName,
	}
	options.OnUnconfirmed = func(epoch client.Epoch) {
		printLine(diagnostics, "warning: epoch %d is unconfirmed: the server that answered is cut off from the voters, so a later epoch may exist", epoch.Number)
	}
	options.SiteCacheURL, options.OnSiteCacheError = g.siteCacheURL, func(err error) { printLine(diagnostics, "warning: %v", err) }
	return client.Open(archiveFile, options)
}

// runWithClient calls run with an open client. It warns on diagnostics if the result is from a
// stale epoch, or if the epoch could not be remembered; neither fails the command.
func (g *globalOptions) runWithClient(diagnostics io.Writer, run func(*client.Client) error) error {
	archive, err := g.openClient(diagnostics)
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = run(archive)
	// An epoch that was recent at the start ages during a long download, also in a healthy mesh.
	if epoch := archive.Epoch(); err == nil && archive.IsStaleAt(startTime) && epoch.Number > 0 {
		printLine(diagnostics, "warning: the newest epoch found, %d, is %v old; run 'mirrormesh status'",
			epoch.Number, time.Since(epoch.Time).Round(time.Second))
	}
	if closeErr := archive.Close(); closeErr != nil {
		printLine(diagnostics, "warning: %v; set %s to a writable directory", closeErr, cacheDirectoryVariable)
	}
	return err
}
