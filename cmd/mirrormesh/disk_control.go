package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/doctor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

func (s *localServer) fetchStatus(ctx context.Context) (status node.ControlStatus, err error) {
	err = s.call(ctx, http.MethodGet, node.ControlStatusRoute, &status)
	return status, err
}

func findDisk(status node.ControlStatus, directory string) (objectstore.DiskStatus, error) {
	index := slices.IndexFunc(status.Disks, func(disk objectstore.DiskStatus) bool { return disk.Directory == directory })
	if index < 0 {
		return objectstore.DiskStatus{}, newUsageError("%s is no disk of the running server; see 'mirrormesh disk list'", directory)
	}
	return status.Disks[index], nil
}

func (s *localServer) fetchDisk(ctx context.Context, directory string) (objectstore.DiskStatus, error) {
	status, err := s.fetchStatus(ctx)
	if err != nil {
		return objectstore.DiskStatus{}, err
	}
	return findDisk(status, directory)
}

// findDiskOnSameVolume returns another disk on the volume of directory, or "". It skips the offline ones, which may hang.
func (s *localServer) findDiskOnSameVolume(ctx context.Context, directory string) string {
	existing := directory
	if _, err := os.Stat(directory); err != nil {
		existing = filepath.Dir(directory)
	}
	status, _ := s.fetchStatus(ctx) // The next request reports the error.
	for _, disk := range status.Disks {
		if disk.Directory == directory && disk.State != objectstore.DiskOffline {
			return ""
		} else if disk.State != objectstore.DiskOffline && doctor.IsSameVolume(existing, disk.Directory) {
			return disk.Directory
		}
	}
	return ""
}

// checkDrain refuses to start a drain that cannot finish.
func (s *localServer) checkDrain(ctx context.Context, directory string, isCancelled bool) error {
	status, err := s.fetchStatus(ctx)
	if err != nil {
		return err
	}
	disk, err := findDisk(status, directory)
	otherBytes := status.Disk.AvailableBytes - disk.AvailableBytes
	switch {
	case err != nil || isCancelled || disk.State == objectstore.DiskDraining || disk.State == objectstore.DiskDrained:
		return err
	case disk.State == objectstore.DiskOffline:
		return fmt.Errorf("%s is %s; mount it, or give it up with 'mirrormesh disk remove'", directory, doctor.DescribeDisk(disk))
	case disk.UsedBytes >= otherBytes:
		return fmt.Errorf("%s has %s, and the other disks have %s available; add a disk first", directory, formatBytes(disk.UsedBytes), formatBytes(otherBytes))
	}
	return nil
}

// editDisk sets whether storage.disks and storage.draining_disks list directory, and has the server apply that.
func (s *localServer) editDisk(ctx context.Context, directory string, isFurtherDisk, isDraining bool) error {
	if err := config.EditDirectories(s.configFile, func(storage *config.Storage) {
		storage.Disks = config.SetMember(storage.Disks, directory, isFurtherDisk)
		storage.DrainingDisks = config.SetMember(storage.DrainingDisks, directory, isDraining)
	}); err != nil {
		return err
	}
	if err := s.call(ctx, http.MethodPost, node.ControlReloadRoute, new(struct{})); err != nil {
		return fmt.Errorf("%s has the change, which takes effect when the server starts: %w", s.configFile, err)
	}
	return nil
}

// printDisks prints each disk, summary, and the advice on the certified capacity.
func (s *localServer) printDisks(global *globalOptions, command *cobra.Command, summary string) error {
	status, err := s.fetchStatus(command.Context())
	if err != nil {
		return err
	}
	advice := doctor.AdviseCapacity(status)
	result := map[string]any{"disks": status.Disks, "certified_capacity": status.Capacity, "capacity_advice": advice}
	return global.printResult(command, result, func(output io.Writer) {
		printDiskRows(output, "", status.Disks)
		for _, line := range []string{summary, advice} {
			if line != "" {
				printLine(output, "%s", escapeText(line))
			}
		}
	})
}

func printDiskRows(output io.Writer, prefix string, disks []objectstore.DiskStatus) {
	for _, disk := range disks {
		printLine(output, "%s%s\t%s", prefix, escapeText(disk.Directory), escapeText(doctor.DescribeDisk(disk)))
	}
}
