package source

import (
	"cmp"
	"context"
	"io"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// CheckUnchanged reads every file again, and fails if its bytes differ from those that were first read.
// Unlike [Tree.OpenUnchanged], it notices a write that changes no metadata, as one through a memory mapping.
func (t *Tree) CheckUnchanged(ctx context.Context) error {
	return t.visitFiles(ctx, func(ctx context.Context, file File) error {
		return t.readFile(ctx, file, func(*os.File, io.Reader) error { return nil })
	})
}

// visitFiles calls visit concurrently with each file, until one call fails.
func (t *Tree) visitFiles(ctx context.Context, visit func(context.Context, File) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for file, err := range t.ListFiles() {
		if err != nil || groupContext.Err() != nil {
			return cmp.Or(group.Wait(), err, context.Cause(ctx))
		}
		group.Go(func() error { return visit(groupContext, file) })
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

// readFile compares all of file with its first read. inspect shares the read.
func (t *Tree) readFile(ctx context.Context, file File, inspect func(opened *os.File, contents io.Reader) error) error {
	opened, err := t.Open(file.Name)
	if err != nil {
		return err
	}
	defer func() { _ = opened.Close() }()
	defer context.AfterFunc(ctx, func() { _ = opened.Close() })() // Closing ends the read of a large file.
	if err := t.checkContents(file.Name, opened, func(contents io.Reader) error { return inspect(opened, contents) }); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
