package doctor

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// capacityToleranceDivisor ignores a surplus of a tenth, as between TB and TiB.
const capacityToleranceDivisor = 10

// IsSameVolume reports whether both paths exist, on one device.
func IsSameVolume(path, otherPath string) bool {
	device, found := findDevice(path)
	otherDevice, otherFound := findDevice(otherPath)
	return found && otherFound && device == otherDevice
}

// isMountPoint reports whether directory is on another device than its parent.
func isMountPoint(directory string) bool {
	_, found := findDevice(directory)
	return found && !IsSameVolume(directory, directory+"/..")
}

// checkEachDisk has no result for a server with the data directory alone.
func checkEachDisk(status node.ControlStatus) (results []Result) {
	if len(status.Disks) == 0 || (len(status.Disks) == 1 && status.Disks[0].State == objectstore.DiskOnline) {
		return nil
	}
	for _, disk := range status.Disks {
		outcome, remedy := Passed, ""
		switch {
		case disk.State == objectstore.DiskOffline:
			outcome, remedy = Failed, "Mount it, prepare a new one with 'mirrormesh disk add', or give it up with 'mirrormesh disk remove'."
		case disk.State == objectstore.DiskReadOnly:
			outcome, remedy = Failed, "Make it writable, or empty it with 'mirrormesh disk drain'."
		case disk.Error != "":
			outcome, remedy = Failed, "Add a disk, or end the drain with 'mirrormesh disk drain --cancel'."
		case disk.State == objectstore.DiskDraining:
			outcome = Warning
		}
		results = append(results, newResult("disk", outcome, "%s: %s. %s", disk.Directory, DescribeDisk(disk), remedy))
	}
	if advice := AdviseCapacity(status); advice != "" {
		results = append(results, newResult("capacity", Warning, "%s", advice))
	}
	return results
}

// DescribeDisk returns the state and the space of disk, without its directory.
func DescribeDisk(disk objectstore.DiskStatus) string {
	text := string(disk.State)
	if disk.State != objectstore.DiskOffline {
		text += fmt.Sprintf(", %s used, %s available", humanize.IBytes(uint64(disk.UsedBytes)), humanize.IBytes(uint64(disk.AvailableBytes)))
	}
	if disk.Error != "" {
		text += ": " + disk.Error
	}
	return text
}

// AdviseCapacity returns the commands that make the archive use the server's space, or "" if it does.
func AdviseCapacity(status node.ControlStatus) string {
	certified, totalBytes := status.Capacity, status.Disk.UsedBytes+status.Disk.AvailableBytes
	exceeds := func(byteCount int64) bool { return totalBytes-totalBytes/capacityToleranceDivisor > byteCount }
	formatSize := func(byteCount int64) string { return strings.ReplaceAll(humanize.Bytes(uint64(byteCount)), " ", "") }
	serverBytes := cmp.Or(certified.ServerBytes, certified.OperatorBytes/int64(1+certified.OtherCount))
	var commands []string
	if exceeds(certified.OperatorBytes - certified.OtherBytes) {
		commands = append(commands, fmt.Sprintf("'mirrormesh operator limits %q --capacity %s', which the admins sign too", certified.Operator, formatSize(totalBytes+certified.OtherBytes)))
	}
	if exceeds(serverBytes) && (certified.ServerBytes > 0 || certified.OtherCount > 0) {
		commands = append(commands, fmt.Sprintf("'mirrormesh server update %q --capacity %s'", certified.Server, formatSize(totalBytes)))
	}
	if len(commands) == 0 || certified.Server == "" {
		return ""
	}
	return fmt.Sprintf("The disks hold %s, but the server gets files by its certified capacity of %s. To raise that, run %s.",
		formatSize(totalBytes), formatSize(min(serverBytes, certified.OperatorBytes)), strings.Join(commands, ", and "))
}
