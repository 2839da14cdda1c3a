package model

// CacheOptions configures a content cache. The zero value is a cache of 128 MiB in the memory of this process.
type CacheOptions struct {
	// Directory, if set, has the cache's file, which all processes of this user share. On a network file system, the
	// temporary directory takes its place.
	Directory string
	// SizeBytes bounds that file, from 16 MiB to 16 TiB. It empties a cache of another size. With 0, an existing cache keeps
	// its size, and a new one has 10 GiB, or a tenth of the free space if that is less.
	SizeBytes int64
	// OnError, if set, is called when the file fails, as on a full disk. Reads then use memory, and try the file again each minute.
	OnError func(error)
}

// CacheStatistics describes a content cache.
type CacheStatistics struct {
	// CapacityBytes is the room for content, of which UsedBytes have been written by any process.
	CapacityBytes, UsedBytes int64
	// FetchedBytes of content were downloaded by this Cache.
	FetchedBytes int64
}
