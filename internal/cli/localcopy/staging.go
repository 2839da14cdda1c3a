package localcopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// stagingDirectory holds each file whose path conflicts with a local entry of another type, until
// all files are downloaded and that entry may be removed.
const stagingDirectory = partialPrefix + "staging" + partialSuffix

func formatStagedPath(filePath string) string {
	return path.Join(stagingDirectory, signing.HashBytes("staged-name/1", []byte(filePath)).String())
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// findFirstNonDirectory returns the shortest prefix of filePath that is not a directory, or else
// filePath, with its result of Lstat.
func findFirstNonDirectory(local *os.Root, filePath string) (string, fs.FileInfo, error) {
	for end := range len(filePath) {
		if filePath[end] != '/' {
			continue
		}
		if info, err := local.Lstat(filePath[:end]); err != nil || !info.IsDir() {
			return filePath[:end], info, err
		}
	}
	info, err := local.Lstat(filePath)
	return filePath, info, err
}

// checkRemovable returns an error unless the entry at localPath, which the archive has with another type, may be removed.
// Without DeletesExtra only a link within the tree may be, since that loses nothing.
func (d *treeDownload) checkRemovable(localPath string, info fs.FileInfo) error {
	if err := d.Guard.CheckName(localPath, info.IsDir()); err != nil {
		return err
	}
	conflict := "a file, and a directory in the archive"
	if info.IsDir() {
		conflict = "a directory, and a file in the archive"
	}
	if info.Mode().Type() == fs.ModeSymlink {
		if _, err := d.Local.Stat(localPath); ignoreNotExist(err) == nil {
			return nil
		}
		conflict = "a symbolic link that is absolute or leaves the output directory"
	}
	switch {
	case !d.DeletesExtra:
		return fmt.Errorf("the local %q is %s; move it, or pass --delete", localPath, conflict)
	case !d.Selector.SelectsPath(localPath, info.IsDir()):
		return fmt.Errorf("the local %q is %s; move it, since --delete keeps what is not selected", localPath, conflict)
	}
	return nil
}

func (d *treeDownload) stageFile(target *Target) {
	d.stagedPaths.Store(target.Path, nil)
	target.Path = formatStagedPath(target.Path)
}

// commitStaged moves the staged files to their paths. Only links still conflict with them.
func (d *treeDownload) commitStaged() error {
	for key := range d.stagedPaths.Range {
		filePath := key.(string)
		prefix, info, err := findFirstNonDirectory(d.Local, filePath)
		if err == nil && info.Mode().Type() == fs.ModeSymlink {
			err = d.Local.Remove(prefix)
		}
		if ignoreNotExist(err) != nil {
			return err
		}
		if err := d.Local.MkdirAll(path.Dir(filePath), 0o777); err != nil {
			return err
		}
		if err := d.Local.Rename(formatStagedPath(filePath), filePath); err != nil {
			return err
		}
	}
	if _, err := d.Local.Lstat(stagingDirectory); err != nil {
		return ignoreNotExist(err)
	}
	return d.Local.RemoveAll(stagingDirectory)
}
