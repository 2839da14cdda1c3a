package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// queuedTargetCount bounds how far the comparisons run ahead of the downloads.
const queuedTargetCount = 1024

// silentObserver is a [localcopy.Observer] without output.
type silentObserver struct{}

func (silentObserver) AddTotal(int64, int64) {}
func (silentObserver) AddDone(int64, int64)  {}
func (silentObserver) ReportWait()           {}

// saveFiles saves the files of r as `get -r` does, where no local file exists, and keeps correct copies. It declines any other file,
// and one with a local error. Python then replaces it under its own guarantees, or raises its own exception.
func (s Server) saveFiles(ctx context.Context, r request, output io.Writer) error {
	if expected := max(len(r.Paths), 1); len(r.Destinations) != expected {
		return fmt.Errorf("%w: destinationCount=%d must be %d", client.ErrInvalidArgument, len(r.Destinations), expected)
	}
	for _, destination := range r.Destinations { // Package path would remove "LINK/.." lexically.
		if !filepath.IsAbs(destination) || strings.Contains(destination+"/", "/../") {
			return fmt.Errorf(`%w: destination=%q must be absolute, without a ".." segment`, client.ErrInvalidArgument, destination)
		}
	}
	records := &recordOutput{output: output}
	report := func(kind byte, archivePath, destination string) error {
		if kind == savedRecord && r.Paths == nil {
			return nil
		}
		_, err := records.writeRecord(kind, 0, []byte(archivePath+"\x00"+destination))
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	targets := make(chan *localcopy.Target, queuedTargetCount)
	var inspections errgroup.Group
	inspections.SetLimit(runtime.GOMAXPROCS(0))
	inspect := func(archivePath, destination string, file client.File) error {
		if _, err := os.Lstat(destination); file.Path == "" || !errors.Is(err, fs.ErrNotExist) {
			if isSaved(ctx, destination, file) {
				return report(savedRecord, archivePath, destination)
			}
			return report(declinedRecord, archivePath, destination)
		}
		select {
		case targets <- &localcopy.Target{File: file, Path: filepath.ToSlash(destination)}:
		case <-ctx.Done():
		}
		return nil
	}
	group.Go(func() (err error) {
		defer close(targets)
		defer func() { err = cmp.Or(err, inspections.Wait()) }()
		checkCollision := localcopy.NewCollisionCheck()
		for next, err := range s.resolvePaths(ctx, r) {
			var destination string
			if err == nil {
				destination, err = r.findDestination(next)
			}
			if err == nil {
				err = checkCollision(destination)
			}
			if err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
			inspections.Go(func() error { return inspect(next.path, destination, next.file) })
		}
		return nil
	})
	saver := localcopy.Saver{Archive: s.Archive, Observer: silentObserver{}, OpenDirectory: createDirectory}
	saver.Report = func(target *localcopy.Target, _ localcopy.FileResult, err error) error {
		switch {
		case err == nil:
			return report(savedRecord, target.File.Path, target.Path)
		case errors.Is(err, client.ErrRetired), errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrVerification):
			return err
		}
		return report(declinedRecord, target.File.Path, target.Path)
	}
	group.Go(func() error {
		return saver.SaveFiles(ctx, func(yield func(*localcopy.Target, error) bool) {
			for target := range targets {
				if !yield(target, nil) {
					return
				}
			}
		})
	})
	return group.Wait()
}

// findDestination returns the local path of next.
func (r request) findDestination(next resolvedPath) (string, error) {
	if r.Paths != nil {
		return r.Destinations[next.index], nil
	}
	name, err := filepath.Localize(strings.TrimPrefix(next.path, manifest.FormatPrefix(r.Path)))
	if err != nil {
		return "", fmt.Errorf("path=%q is no file name on this system: %w", next.path, err)
	}
	return filepath.Join(r.Destinations[0], name), nil
}

// isSaved reports whether destination is a regular file with the bytes of file, which is readable.
func isSaved(ctx context.Context, destination string, file client.File) bool {
	directory, err := os.OpenRoot(filepath.Dir(destination))
	if err != nil {
		return false
	}
	defer func() { _ = directory.Close() }() // It is read-only.
	return file.Path != "" && file.RetiredEpoch == 0 && localcopy.Comparer{}.IsSaved(ctx, directory, filepath.Base(destination), file)
}

func createDirectory(path string) (*os.Root, error) {
	directory, err := os.OpenRoot(path)
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(path, 0o777) == nil {
		return os.OpenRoot(path)
	}
	return directory, err
}
