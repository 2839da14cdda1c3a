package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
)

const cacheSizeVariable = "MIRRORMESH_CACHE_SIZE"

// cacheSize is the value of --cache. The zero value is unset.
type cacheSize struct {
	config.ByteSize
	isSet bool
}

func (s *cacheSize) Set(text string) error {
	s.isSet = true
	return s.ByteSize.Set(text)
}

func addCacheFlag(command *cobra.Command, size *cacheSize) {
	command.Flags().Var(size, "cache", "disk space of this user's content cache; 0 for none (default: $"+cacheSizeVariable+", the existing size, or up to 10GiB)")
}

// openCache returns the content cache that this user's processes share. It warns on diagnostics when that fails.
func openCache(archive *client.Client, size cacheSize, diagnostics io.Writer) (*client.Cache, error) {
	if text := os.Getenv(cacheSizeVariable); text != "" && !size.isSet {
		if err := size.Set(text); err != nil {
			return nil, newUsageError("%s=%q: %v", cacheSizeVariable, text, err)
		}
	}
	options := client.CacheOptions{OnError: func(err error) { printLine(diagnostics, "warning: %v", err) }}
	if directory := findCacheDirectory(); directory != "" && (!size.isSet || size.ByteSize >= blockcache.MinSizeBytes) {
		options.Directory, options.SizeBytes = directory, int64(size.ByteSize)
	}
	return client.NewCache(archive, options)
}
