package localcopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// windowsInvalidName is ERROR_INVALID_NAME.
const windowsInvalidName = syscall.Errno(123)

// invalidNameErrors are the results with which drivers refuse to create a name. exfat-fuse uses ENOENT.
var invalidNameErrors = []syscall.Errno{syscall.EINVAL, syscall.EILSEQ, syscall.ENAMETOOLONG, syscall.ENOENT}

// convertNameError wraps err in errInvalidName if it is the refusal of a new name.
func convertNameError(err error) error {
	var code syscall.Errno
	if errors.As(err, &code) && (slices.Contains(invalidNameErrors, code) || (runtime.GOOS == "windows" && code == windowsInvalidName)) {
		return fmt.Errorf("%w: %w", errInvalidName, err)
	}
	return err
}

// foldName maps names that some file system equates to one string. File systems may ignore letter
// case, Unicode normalization, and trailing dots and spaces.
func foldName(name string) string {
	return strings.TrimRight(norm.NFD.String(cases.Fold().String(name)), ". ")
}

// collisionDetector finds the paths of a sorted listing that the file system cannot tell from an
// earlier one. It remembers only the names in the directories of the latest path.
type collisionDetector struct {
	// isSameName reports whether the file system equates two names in directory.
	isSameName func(directory, first, second string) bool
	levels     []directoryNames
}

type directoryNames struct {
	namesByFoldedName map[string][]string
	latestName        string
	latestError       error
}

// checkPath returns an error if filePath, or one of its directories, collides with an earlier path.
func (d *collisionDetector) checkPath(filePath string) error {
	segments := strings.Split(filePath, "/")
	for depth, name := range segments {
		if depth == len(d.levels) {
			d.levels = append(d.levels, directoryNames{namesByFoldedName: map[string][]string{}})
		}
		level := &d.levels[depth]
		if name != level.latestName {
			d.levels = d.levels[:depth+1]
			level.latestName = name
			level.latestError = d.addName(level, path.Join(segments[:depth]...), name)
		}
		if level.latestError != nil {
			return level.latestError
		}
	}
	return nil
}

func (d *collisionDetector) addName(level *directoryNames, directory, name string) error {
	foldedName := foldName(name)
	for _, earlier := range level.namesByFoldedName[foldedName] {
		if d.isSameName(directory, earlier, name) {
			return fmt.Errorf("this file system does not distinguish %q from %q; download it to another directory", name, earlier)
		}
	}
	level.namesByFoldedName[foldedName] = append(level.namesByFoldedName[foldedName], name)
	return nil
}

// probeSameName creates first in a temporary subdirectory, which inherits the rules of directory,
// and reports whether second then exists. Where it cannot write, no download overwrites a file either.
func probeSameName(local *os.Root, directory, first, second string) (bool, error) {
	existing, _, _ := findFirstNonDirectory(local, path.Join(directory, generatePrivateName()))
	probe := path.Join(path.Dir(existing), generatePrivateName())
	defer func() { _ = local.RemoveAll(probe) }()
	err := local.MkdirAll(path.Join(probe, first), 0o700)
	if err == nil {
		_, err = local.Lstat(path.Join(probe, second))
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(convertNameError(err), errInvalidName) {
		return false, nil
	}
	return err == nil, ignoreNotExist(err)
}
