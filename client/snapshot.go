package client

import (
	"context"
	"io/fs"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/snapshot"
)

// Snapshot is a read-only file system with one directory of the archive in one epoch. It is safe for concurrent use.
//
// An error matches [fs.ErrNotExist] only if the epoch provably lacks the path, and never for a file or directory that is retired
// or unavailable. The Sys method of an [fs.FileInfo] returns its [File]. Open files implement [io.ReaderAt], [io.Seeker]
// and [io.WriterTo]. They are read through a [Cache], which fetches ahead of sequential reads.
type Snapshot struct{ files snapshot.Snapshot }

// OpenSnapshot returns a snapshot. ctx also ends the requests of its file system methods: see [Snapshot.WithContext].
// It does not check that the directory exists. It has a [Cache] of its own, in memory.
func (c *Client) OpenSnapshot(ctx context.Context, options SnapshotOptions) (*Snapshot, error) {
	cache, err := NewCache(c, CacheOptions{})
	if err != nil {
		return nil, err
	}
	return cache.OpenSnapshot(ctx, options)
}

// WithContext returns the same snapshot with another context for its file system methods and the files that they open.
func (s *Snapshot) WithContext(ctx context.Context) *Snapshot {
	bound := *s
	bound.files.Context = ctx
	return &bound
}

// Epoch returns the epoch of s, as [Client.SelectEpoch] does.
func (s *Snapshot) Epoch() Epoch { return s.files.Epoch }

// Walk is [Client.Walk] for the selected files. It downloads only the parts of the manifest that have them.
// [File.Path] is the whole path in the archive. A selection that matches no file is no error.
func (s *Snapshot) Walk(ctx context.Context, selection Selection) iter.Seq2[File, error] {
	return s.files.Walk(ctx, selection)
}

// Open implements [fs.FS].
func (s *Snapshot) Open(name string) (fs.File, error) { return s.files.Open(name) }

// Stat implements [fs.StatFS].
func (s *Snapshot) Stat(name string) (fs.FileInfo, error) { return s.files.Stat(name) }

// ReadDir implements [fs.ReadDirFS].
func (s *Snapshot) ReadDir(name string) ([]fs.DirEntry, error) { return s.files.ReadDir(name) }

// Glob implements [fs.GlobFS]. It fails if a directory or a path that it needs is unavailable or retired.
func (s *Snapshot) Glob(pattern string) ([]string, error) { return s.files.Glob(pattern) }

// ReadFile implements [fs.ReadFileFS].
func (s *Snapshot) ReadFile(name string) ([]byte, error) { return s.files.ReadFile(name) }

// ReadFiles is [Client.ReadFile] for any number of files, which it downloads concurrently in bounded memory. It returns
// the first error of requests or of a call of Receive, once every such call has ended.
func (c *Client) ReadFiles(ctx context.Context, requests iter.Seq2[FileRequest, error], options ReadFilesOptions) error {
	return read.StreamFiles(ctx, c.session, requests, options)
}
