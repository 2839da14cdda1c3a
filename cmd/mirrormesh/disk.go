package main

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/doctor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// attachTimeout bounds the wait for a prepared disk to come online.
const attachTimeout = time.Minute

func init() { registerCommand(newDiskCommand) }

func newDiskCommand(global *globalOptions) *cobra.Command {
	group := &cobra.Command{Use: "disk", Short: "Add, list, drain and remove this server's disks", Example: "  mirrormesh disk list"}
	group.AddCommand(newDiskAddCommand(global), newDiskDrainCommand(global), newDiskRemoveCommand(global), attachLocalServer(&cobra.Command{
		Use: "list", Short: "Show the state and the space of each disk", Example: "  mirrormesh disk list", Args: cobra.NoArgs,
	}, func(command *cobra.Command, server *localServer, _ []string) error {
		return server.printDisks(global, command, "")
	}))
	return group
}

// attachDisk is attachLocalServer for a command whose argument is the directory of a disk.
func attachDisk(command *cobra.Command, run func(*cobra.Command, *localServer, string) error) *cobra.Command {
	command.Args = cobra.ExactArgs(1)
	return attachLocalServer(command, func(command *cobra.Command, server *localServer, arguments []string) error {
		if arguments[0] == "" {
			return newUsageError("DIRECTORY must not be empty")
		}
		directory, err := makeAbsolute(arguments[0])
		if err != nil {
			return err
		}
		return run(command, server, filepath.Clean(directory))
	})
}

func newDiskAddCommand(global *globalOptions) *cobra.Command {
	var isForced bool
	command := attachDisk(&cobra.Command{
		Use:   "add DIRECTORY",
		Short: "Store files on a further disk",
		Long: `Store files on a further disk, or on the replacement of a failed one. DIRECTORY is empty, or absent from an
existing parent. The running server uses its whole volume, less a reserve, and moves a share of its files there.
The command says whether the certified capacity must rise too.`,
		Example: "  mirrormesh disk add /var/lib/mirrormesh/disk2/data",
	}, func(command *cobra.Command, server *localServer, directory string) error {
		ctx, settings := command.Context(), server.config
		settings.Storage.Disks = config.SetMember(settings.Storage.Disks, directory, true)
		if err := settings.Validate(); err != nil {
			return newUsageError("%v", err)
		}
		if other := server.findDiskOnSameVolume(ctx, directory); other != "" && !isForced {
			return newUsageError("%s is on the volume of %s, so it adds no space; mount the disk, or pass --force", directory, other)
		}
		if err := server.send(ctx, http.MethodPost, node.ControlDiskRoute, textfile.EncodeJSON(node.DiskRequest{Directory: directory, IsForced: isForced}), new(struct{})); err != nil {
			return err
		}
		if err := server.editDisk(ctx, directory, true, false); err != nil {
			return err
		}
		var disk objectstore.DiskStatus
		ctx, cancel := context.WithTimeout(ctx, attachTimeout)
		defer cancel()
		if err := pollUntil(ctx, func() (_ bool, err error) {
			disk, err = server.fetchDisk(ctx, directory)
			return disk.State == objectstore.DiskOnline, err
		}); err != nil {
			return fmt.Errorf("wait for disk %s (%s): %w", directory, doctor.DescribeDisk(disk), err)
		}
		return server.printDisks(global, command, "")
	})
	command.Flags().BoolVar(&isForced, "force", false, "accept a disk that was another server's, or that shares its volume")
	return command
}

func newDiskDrainCommand(global *globalOptions) *cobra.Command {
	var cancel bool
	command := attachDisk(&cobra.Command{
		Use:   "drain DIRECTORY",
		Short: "Move a disk's files to the other disks, and stop using it",
		Long: `Move a disk's files to the server's other disks, wait until they are there, and remove it from the configuration.
The server serves them throughout. A drained data directory keeps the manifest and takes no more files.
Interrupting this command does not end the drain, and neither does a restart; --cancel does.`,
		Example: "  mirrormesh disk drain /var/lib/mirrormesh/disk2/data",
	}, func(command *cobra.Command, server *localServer, directory string) error {
		ctx, isFurtherDisk := command.Context(), slices.Contains(server.config.Storage.Disks, directory)
		if err := server.checkDrain(ctx, directory, cancel); err != nil {
			return err
		}
		if err := server.editDisk(ctx, directory, isFurtherDisk, !cancel); err != nil {
			return err
		}
		if cancel {
			return server.printDisks(global, command, "")
		}
		disk, err := waitForDiskDrain(command, server, directory)
		if err != nil {
			return err
		}
		summary := "The data directory has no intact object, and takes none."
		if isFurtherDisk {
			summary = fmt.Sprintf("The other disks hold every intact block of %s. It is safe to unmount.", directory)
			if err := server.editDisk(ctx, directory, false, false); err != nil {
				return err
			}
		}
		if disk.DamagedCount > 0 {
			summary += fmt.Sprintf(" %d of its files were damaged, and await repair.", disk.DamagedCount)
		}
		return server.printDisks(global, command, summary)
	})
	command.Flags().BoolVar(&cancel, "cancel", false, "end the drain and store files on the disk again")
	return command
}

func newDiskRemoveCommand(global *globalOptions) *cobra.Command {
	var isForced bool
	command := attachDisk(&cobra.Command{
		Use:     "remove DIRECTORY",
		Short:   "Give up a failed disk",
		Long:    "Remove an offline disk from the configuration. It deletes nothing. The server fetches the files again from other mirrors.",
		Example: "  mirrormesh disk remove /var/lib/mirrormesh/disk2/data",
	}, func(command *cobra.Command, server *localServer, directory string) error {
		if !slices.Contains(server.config.Storage.Disks, directory) {
			return newUsageError("%s is not in storage.disks=%q", directory, server.config.Storage.Disks)
		}
		if disk, err := server.fetchDisk(command.Context(), directory); err != nil {
			return err
		} else if disk.State != objectstore.DiskOffline && !isForced {
			return newUsageError("%s is %s; run 'mirrormesh disk drain' to keep its files, or pass --force", directory, disk.State)
		}
		if err := server.editDisk(command.Context(), directory, false, false); err != nil {
			return err
		}
		return server.printDisks(global, command, "")
	})
	command.Flags().BoolVar(&isForced, "force", false, "give up a disk that still serves files")
	return command
}

func waitForDiskDrain(command *cobra.Command, server *localServer, directory string) (disk objectstore.DiskStatus, err error) {
	reportedAt := time.Now()
	err = pollUntil(command.Context(), func() (_ bool, err error) {
		disk, err = server.fetchDisk(command.Context(), directory)
		switch {
		case err != nil || disk.State == objectstore.DiskDrained:
			return true, err
		case disk.Error != "":
			return false, fmt.Errorf("do not unmount %s: it is %s; the server will try again", directory, doctor.DescribeDisk(disk))
		case disk.State != objectstore.DiskDraining:
			return false, fmt.Errorf("the drain of %s was cancelled", directory)
		case time.Since(reportedAt) >= logProgressInterval:
			reportedAt = time.Now()
			printLine(command.ErrOrStderr(), "%s remain", formatBytes(disk.UsedBytes))
		}
		return false, nil
	})
	return disk, err
}
