package hashcache

import "sync"

// traitsByDevice maps a device number to its deviceTraits.
var traitsByDevice sync.Map

// deviceTraits describes a file system. The zero value, that of an unknown one, proves nothing.
type deviceTraits struct {
	// isLocal is set if the times come from this machine's clock, and Stat is never outdated.
	isLocal bool
	// showsChanges is set if the file system is known to store a change time that every write moves. FUSE mounts, images
	// and FAT derive that time or the inode number, and a file system in memory need not notice a write through a mapping.
	showsChanges bool
	// isOverlay is set if each file has the metadata of its own layer, which may be an image.
	isOverlay bool
	// volumeID tells apart the local file systems that take turns at one mount point.
	volumeID uint64
}

// findDeviceTraits examines each device once. path is a file on it.
func findDeviceTraits(device uint64, path string) deviceTraits {
	if traits, ok := traitsByDevice.Load(device); ok {
		return traits.(deviceTraits)
	}
	traits, err := readDeviceTraits(path)
	if err != nil {
		return deviceTraits{}
	}
	traitsByDevice.Store(device, traits)
	return traits
}

// provesContent reports whether the file at path has the same bytes whenever it has the same stable stamp.
func (t deviceTraits) provesContent(path string) bool {
	return t.showsChanges && (!t.isOverlay || hasBirthTime(path))
}
