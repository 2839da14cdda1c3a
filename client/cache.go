package client

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/cachedread"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/snapshot"
)

// Cache reads the files of a client through a content cache. It is safe for concurrent use, and ends with its client.
//
// A miss downloads only the 16 KiB blocks that it touches, or a whole file of up to 256 KiB. Concurrent misses download once,
// also in different processes. Sequential reads, within a file and from one file to the next, are fetched ahead.
// A read fails with a [*RetiredError] as [Client.ReadFile] does, also for cached bytes.
type Cache struct {
	client  *Client
	archive *cachedread.Archive
	reader  *cachedread.Reader
}

// NewCache returns a cache for c. With a directory, a goroutine erases retired files from it, and asks for the newest epoch every 5 minutes.
// [Client.Close] then takes up to 2 s to finish that.
func NewCache(c *Client, options CacheOptions) (*Cache, error) {
	if size := options.SizeBytes; size != 0 && (size < blockcache.MinSizeBytes || size > blockcache.MaxSizeBytes || options.Directory == "") {
		return nil, fmt.Errorf("%w: sizeBytes=%d must be from 16 MiB to 16 TiB, and requires a directory", ErrInvalidArgument, size)
	}
	archive := cachedread.NewArchive(c.session, blockcache.New(blockcache.Config(options)))
	if options.Directory != "" {
		c.session.StartBackground(archive.EraseRetired)
		c.session.RunBeforeClose(archive.FinishErasure)
	}
	return &Cache{c, archive, archive.NewReader()}, nil
}

// NewSiteHandler returns the handler of the routes /v1/site-spans/ and /v1/site-query, which make a server the site cache of other
// clients: see Options.SiteCacheURL. The client of cache must have no site cache itself. Clients also send HEAD /healthz, and accept any status.
func NewSiteHandler(cache *Cache) http.Handler { return cache.archive.NewSiteHandler() }

// OpenSnapshot is [Client.OpenSnapshot] with this cache.
func (c *Cache) OpenSnapshot(ctx context.Context, options SnapshotOptions) (*Snapshot, error) {
	files, err := snapshot.Open(ctx, c.client.session, c.reader, options)
	if err != nil {
		return nil, err
	}
	return &Snapshot{files}, nil
}

// ReadAt reads file as [io.ReaderAt] does. With empty data it only checks for a retirement.
func (c *Cache) ReadAt(ctx context.Context, file File, data []byte, offset int64) (int, error) {
	return c.reader.ReadAt(ctx, file, data, offset)
}

// ReadFile writes a range of file to output, and returns the length that it wrote. An error from output is returned unchanged.
func (c *Cache) ReadFile(ctx context.Context, file File, selected Range, output io.Writer) (int64, error) {
	return c.reader.CopyRange(ctx, file, selected, output)
}

// ReadFiles is [Client.ReadFiles] with this cache. The argument of a Receive is no [ContentAt], and may wait for the network.
func (c *Cache) ReadFiles(ctx context.Context, requests iter.Seq2[FileRequest, error], options ReadFilesOptions) error {
	return c.reader.ReadFiles(ctx, requests, options)
}

// List is [Client.List] for a reader that takes files in the order of its listings. Read-ahead then follows that order, instead of the archive's.
func (c *Cache) List(ctx context.Context, directory string, options ListOptions) iter.Seq2[Child, error] {
	return func(yield func(Child, error) bool) {
		if options.Recursive {
			c.reader.Order.RecordTree(cachedread.Tree{Directory: strings.Trim(directory, "/"), Epoch: options.Epoch})
		}
		c.client.List(ctx, directory, options)(func(child Child, err error) bool {
			if err == nil && !options.Recursive && !child.IsDirectory() {
				c.reader.Order.RecordListed(child.File)
			}
			return yield(child, err)
		})
	}
}

// Statistics returns the current totals.
func (c *Cache) Statistics() CacheStatistics {
	capacityBytes, usedBytes := c.archive.Cache.GetSpace()
	return CacheStatistics{CapacityBytes: capacityBytes, UsedBytes: usedBytes, FetchedBytes: c.archive.FetchedBytes.Load()}
}
