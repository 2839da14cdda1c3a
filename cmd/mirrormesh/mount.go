package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/mount"
)

func init() { registerCommand(newMountCommand) }

// retirementPollInterval is how soon a retired file leaves the kernel's cache.
const retirementPollInterval = 10 * time.Second

func newMountCommand(global *globalOptions) *cobra.Command {
	var version client.SnapshotOptions
	var size cacheSize
	config := mount.Config{PollInterval: retirementPollInterval}
	command := &cobra.Command{
		Use:   "mount [PATH] MOUNTPOINT",
		Short: "Show a directory of the archive as a read-only file system, verifying every byte",
		Long: `mount shows one version of a directory at MOUNTPOINT, an empty directory, and downloads only what programs read.
It needs Linux and the package fuse3, and no root. It runs until SIGTERM or Ctrl-C, and then unmounts.

A file that is retired, or that no mirror sends, gives an I/O error. The cause is on standard error.`,
		Example: `  mkdir input
  mirrormesh mount surveys input --tag v2 &
  head input/2026/results.csv`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.MountPoint = arguments[len(arguments)-1]; len(arguments) == 2 {
				if version.Directory, err = parseDirectoryArgument(unescapePath(arguments[0])); err != nil {
					return err
				}
			}
			if config.OutageTimeout < 0 {
				return newUsageError("--outage-timeout=%v must not be negative", config.OutageTimeout)
			}
			config.WaitsForNames = !command.Flags().Changed("outage-timeout")
			if err := mount.CheckSupport(); err != nil {
				return err
			}
			surviveClosedLog()
			return global.runWithClient(command.ErrOrStderr(), func(archive *client.Client) (err error) {
				if config.Cache, err = openCache(archive, size, command.ErrOrStderr()); err != nil {
					return err
				}
				config.Archive, config.Directory = archive, version.Directory
				return runMount(command, global, version, config)
			})
		},
	}
	addVersionFlags(command, &version.Epoch, &version.Tag)
	addCacheFlag(command, &size)
	flags := command.Flags()
	flags.BoolVar(&config.AllowsOtherUsers, "allow-other", false, "let every user of this machine read the mount; without root, /etc/fuse.conf needs user_allow_other")
	flags.DurationVar(&config.OutageTimeout, "outage-timeout", time.Minute, "how long a request is repeated while no mirror answers, before its I/O error; unless it is given, lookups and listings wait without limit")
	return command
}

func runMount(command *cobra.Command, global *globalOptions, version client.SnapshotOptions, config mount.Config) (err error) {
	ctx := command.Context()
	if config.Snapshot, err = config.Cache.OpenSnapshot(ctx, version); err != nil {
		return err
	}
	epoch := config.Snapshot.Epoch()
	if _, err := config.Snapshot.Stat("."); err != nil {
		if _, fileErr := config.Archive.Resolve(ctx, escapePath(config.Directory), epoch.Number); fileErr == nil {
			return newUsageError("%q is a file; mount the directory that has it", config.Directory)
		}
		return fmt.Errorf("mount %q: %w", config.Directory, errors.Unwrap(err))
	}
	if epoch.IsUnconfirmed {
		printLine(command.ErrOrStderr(), "warning: a path that this epoch lacks gives an I/O error unless a confirmed epoch lacks it too; with --epoch=%d it is not found", epoch.Number)
	}
	config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	mountPoint := config.MountPoint
	if config.MountPoint, err = makeAbsolute(mountPoint); err != nil {
		return newUsageError("find the mount point %q: %v", mountPoint, err)
	}
	config.OnMounted = func() error {
		result := struct {
			Path          string `json:"path"`
			MountPoint    string `json:"mount_point"`
			Epoch         uint64 `json:"epoch"`
			IsUnconfirmed bool   `json:"unconfirmed,omitempty"`
		}{config.Directory + "/", mountPoint, epoch.Number, epoch.IsUnconfirmed}
		return global.printResult(command, result, func(output io.Writer) {
			printLine(output, "mounted %s of epoch %d at %s", escapeText(result.Path), result.Epoch, escapeText(result.MountPoint))
		})
	}
	return mount.Serve(ctx, config)
}
