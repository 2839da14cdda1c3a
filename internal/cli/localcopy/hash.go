package localcopy

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/hashcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// Comparer compares local files with the manifest. The zero value reads every file, and computes its BLAKE3 hash.
type Comparer struct {
	Cache *hashcache.Cache
	// Rehashes reads a file even if Cache has its hash.
	Rehashes bool
	// ChecksSHA256 reads every file, and compares its SHA-256 too.
	ChecksSHA256 bool
}

func (c Comparer) hasContent(ctx context.Context, data io.ReaderAt, file client.File) (bool, error) {
	if c.ChecksSHA256 {
		object, err := content.Describe(io.NewSectionReader(data, 0, file.Size))
		return object.ID == file.BLAKE3 && object.SHA256 == file.SHA256, err
	}
	id, err := hashcache.HashFile(ctx, data, file.Size)
	return id == file.BLAKE3, err
}

// CompareFile compares file with localPath in tree, which c.Cache is for. It follows links, and reads the bytes only if the sizes are equal.
func (c Comparer) CompareFile(ctx context.Context, tree *os.Root, localPath string, file client.File) (State, error) {
	info, err := tree.Stat(localPath)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return Missing, nil
	} else if err != nil {
		return Modified, err
	}
	return c.compareEntry(ctx, tree, localPath, localPath, info, file)
}

// IsSaved reports whether the last name of localPath in directory is a regular file with the bytes of file. A link never
// is, even if its target is correct, since the target may be replaced or deleted next.
func (c Comparer) IsSaved(ctx context.Context, directory *os.Root, localPath string, file client.File) bool {
	info, err := directory.Lstat(path.Base(localPath))
	if err != nil {
		return false
	}
	state, _ := c.compareEntry(ctx, directory, path.Base(localPath), localPath, info, file) // An unreadable file is Modified.
	return state == Equal
}

// compareEntry compares name in directory, which has info, and the path localPath in the tree of c.Cache.
func (c Comparer) compareEntry(ctx context.Context, directory *os.Root, name, localPath string, info fs.FileInfo, file client.File) (State, error) {
	if !info.Mode().IsRegular() || info.Size() != file.Size {
		return Modified, nil
	}
	if !c.Rehashes && !c.ChecksSHA256 {
		if facts, isCached := c.Cache.Lookup(localPath, info); isCached {
			return convertEquality(facts.BLAKE3 == file.BLAKE3, nil)
		}
	}
	local, err := directory.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return Modified, err
	}
	defer func() { _ = local.Close() }()
	if c.ChecksSHA256 {
		return convertEquality(c.hasContent(ctx, local, file))
	}
	facts, err := c.Cache.Compute(localPath, local, func() (facts hashcache.Facts, err error) {
		if info, err = local.Stat(); err == nil { // The size may have changed since the caller's Stat.
			facts.BLAKE3, err = hashcache.HashFile(ctx, local, info.Size())
		}
		return facts, err
	})
	return convertEquality(facts.BLAKE3 == file.BLAKE3, err)
}

func convertEquality(isEqual bool, err error) (State, error) {
	if isEqual && err == nil {
		return Equal, nil
	}
	return Modified, err
}
