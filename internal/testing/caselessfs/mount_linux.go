// Package caselessfs mounts a file system that ignores letter case, as those of macOS and Windows do.
package caselessfs

import (
	"context"
	"strings"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// node stores each name as foldName returns it.
type node struct{ *fs.LoopbackNode }

func (*node) WrapChild(_ context.Context, child fs.InodeEmbedder) fs.InodeEmbedder {
	if loopback, isLoopback := child.(*fs.LoopbackNode); isLoopback {
		return &node{loopback}
	}
	return child
}

func (n *node) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	child, errno := n.LoopbackNode.Lookup(ctx, foldName(name), out)
	return n.replaceAlias(ctx, name, child), errno
}

func (n *node) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	child, errno := n.LoopbackNode.Mkdir(ctx, foldName(name), mode, out)
	return n.replaceAlias(ctx, name, child), errno
}

// replaceAlias returns an empty entry for a name that is not the stored one, since a loopback node takes its path from its name.
func (n *node) replaceAlias(ctx context.Context, name string, child *fs.Inode) *fs.Inode {
	if child == nil || name == foldName(name) {
		return child
	}
	return n.NewInode(ctx, new(fs.Inode), fs.StableAttr{Mode: child.Mode()})
}

// Mount returns the path of an empty file system, or skips the test. It ignores case only in the last segment of a lookup or of a new directory.
func Mount(t *testing.T) string {
	root, err := fs.NewLoopbackRoot(t.TempDir())
	require.NoError(t, err)
	mountPoint := t.TempDir()
	server, err := fs.Mount(mountPoint, &node{root.(*fs.LoopbackNode)}, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}})
	if err != nil {
		t.Skipf("this machine allows no FUSE mount: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, server.Unmount()) })
	return mountPoint
}

// foldName keeps the names of temporary entries, which start with a dot and need to be more than an empty entry.
func foldName(name string) string {
	if strings.HasPrefix(name, ".") {
		return name
	}
	return strings.ToLower(name)
}
