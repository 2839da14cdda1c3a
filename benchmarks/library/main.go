// Command library times the ways in which a new client of the Go library reads a directory into memory.
// The archive file is $MIRRORMESH_ARCHIVE.
//
// Usage: library DIRECTORY CASE...
package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// run is one case's client and results.
type run struct {
	archive   *client.Client
	snapshot  *client.Snapshot
	startedAt time.Time
	// firstDuration is set with the first file.
	firstDuration        time.Duration
	fileCount, byteCount atomic.Int64
}

func (r *run) addFile(byteCount int64) {
	if r.byteCount.Add(byteCount); r.fileCount.Add(1) == 1 {
		r.firstDuration = time.Since(r.startedAt)
	}
}

func listFiles(ctx context.Context, r *run) error {
	for file, err := range r.snapshot.Walk(ctx, client.Selection{}) {
		if err != nil {
			return err
		}
		r.addFile(file.Size)
	}
	return nil
}

func readFiles(ctx context.Context, r *run) error {
	receive := func(content io.WriterTo) error {
		byteCount, err := content.WriteTo(io.Discard)
		r.addFile(byteCount)
		return err
	}
	return r.archive.ReadFiles(ctx, func(yield func(client.FileRequest, error) bool) {
		r.snapshot.Walk(ctx, client.Selection{})(func(file client.File, err error) bool {
			return yield(client.FileRequest{File: file, Receive: receive}, err)
		})
	}, client.ReadFilesOptions{})
}

// walkDirectory returns a case that calls readFile for one file after another.
func walkDirectory(readFile func(files fs.FS, name string) (int64, error)) func(context.Context, *run) error {
	return func(_ context.Context, r *run) error {
		return fs.WalkDir(r.snapshot, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			byteCount, err := readFile(r.snapshot, name)
			r.addFile(byteCount)
			return err
		})
	}
}

func readWhole(files fs.FS, name string) (int64, error) {
	data, err := fs.ReadFile(files, name)
	return int64(len(data)), err
}

func readInBlocks(files fs.FS, name string) (int64, error) {
	file, err := files.Open(name)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	return io.Copy(io.Discard, struct{ io.Reader }{file}) // The wrapper hides WriteTo.
}

var cases = map[string]func(context.Context, *run) error{
	"Walk": listFiles, "ReadFiles": readFiles, "WalkDir": walkDirectory(readWhole), "Read": walkDirectory(readInBlocks),
}

func measureCase(ctx context.Context, directory, name string) (err error) {
	if cases[name] == nil {
		return fmt.Errorf("case=%q must be Walk, ReadFiles, WalkDir or Read", name)
	}
	r := &run{startedAt: time.Now()}
	if r.archive, err = client.Open(os.Getenv("MIRRORMESH_ARCHIVE"), client.Options{}); err != nil {
		return err
	}
	defer func() { _ = r.archive.Close() }() // It has no state to save.
	if r.snapshot, err = r.archive.OpenSnapshot(ctx, client.SnapshotOptions{Directory: directory}); err != nil {
		return err
	}
	if err := cases[name](ctx, r); err != nil {
		return err
	}
	fmt.Printf("%-10s %-8s %6.3f s, first file %.3f s, %d files, %d bytes\n",
		name, directory, time.Since(r.startedAt).Seconds(), r.firstDuration.Seconds(), r.fileCount.Load(), r.byteCount.Load())
	return nil
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: library DIRECTORY CASE...")
	}
	for _, name := range os.Args[2:] {
		if err := measureCase(context.Background(), os.Args[1], name); err != nil {
			log.Fatal(err)
		}
	}
}
