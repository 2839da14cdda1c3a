package localcopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
)

// windowsInvalidName is ERROR_INVALID_NAME.
const windowsInvalidName = syscall.Errno(123)

const (
	// probeName starts the name of each directory that probeSameName creates.
	probeName            = partialPrefix + "probe" + partialSuffix
	maxProbeAttemptCount = 5
	// A directory with maxRememberedNameCount names is tested with equatedNames. If it equates none, its names are forgotten.
	maxRememberedNameCount = 16384
)

// equatedNames has a pair for each rule of foldName.
var equatedNames = [][2]string{{"a", "A"}, {"\u00e9", "e\u0301"}, {"a", "a."}, {"a", "a "}}

var (
	errInvalidName   = errors.New("the name is not valid on this system")
	errNameCollision = errors.New("this file system does not distinguish")
	errProbeRemoved  = errors.New("another process removed the probe directory")
)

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
	if !strings.ContainsFunc(name, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.TrimRight(strings.ToLower(name), ". ")
	}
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
	// namesByFoldedName is nil if the directory distinguishes all names.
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
			level.latestError = d.addName(level, segments[:depth], name)
		}
		if level.latestError != nil {
			return level.latestError
		}
	}
	return nil
}

func (d *collisionDetector) addName(level *directoryNames, directory []string, name string) error {
	isEquated := func(pair [2]string) bool { return d.isSameName(path.Join(directory...), pair[0], pair[1]) }
	if len(level.namesByFoldedName) == maxRememberedNameCount && !slices.ContainsFunc(equatedNames, isEquated) {
		level.namesByFoldedName = nil
	}
	if level.namesByFoldedName == nil {
		return nil
	}
	foldedName := foldName(name)
	for _, earlier := range level.namesByFoldedName[foldedName] {
		if isEquated([2]string{earlier, name}) {
			return fmt.Errorf("%w %q from %q; download it to another directory", errNameCollision, name, earlier)
		}
	}
	level.namesByFoldedName[foldedName] = append(level.namesByFoldedName[foldedName], name)
	return nil
}

// NewCollisionCheck returns a function that fails for an absolute path which the file system cannot tell from an earlier one.
// It finds every such pair if the paths of each directory are consecutive.
func NewCollisionCheck() func(localPath string) error {
	detector := collisionDetector{isSameName: func(directory, first, second string) bool {
		if first == second {
			return false
		}
		if !filepath.IsAbs(directory + "/") { // Joining the segments has dropped the empty first one.
			directory = "/" + directory
		}
		local, err := os.OpenRoot(directory)
		for ; errors.Is(err, fs.ErrNotExist) && directory != filepath.Dir(directory); local, err = os.OpenRoot(directory) {
			directory = filepath.Dir(directory)
		}
		if err != nil {
			return false // No download can write there either.
		}
		defer func() { _ = local.Close() }() // Nothing is written through a directory handle.
		isSame, _ := probeSameName(local, "", first, second)
		return isSame
	}}
	return func(localPath string) error { return detector.checkPath(filepath.ToSlash(localPath)) }
}

// probeSameName creates first in a temporary subdirectory, which inherits the rules of directory,
// and reports whether second then exists. Where it cannot write, no download overwrites a file either.
func probeSameName(local *os.Root, directory, first, second string) (isSame bool, err error) {
	for range maxProbeAttemptCount {
		if isSame, err = runNameProbe(local, directory, first, second); !errors.Is(err, errProbeRemoved) {
			break
		}
	}
	return isSame, err
}

// runNameProbe returns errProbeRemoved if a concurrent download took its directory for that of a killed run.
func runNameProbe(local *os.Root, directory, first, second string) (bool, error) {
	existing, _, _ := findFirstNonDirectory(local, path.Join(directory, generatePrivateName()))
	probe := path.Join(path.Dir(existing), derivePrivateName(probeName))
	defer func() { _ = local.RemoveAll(probe) }()
	err := local.Mkdir(probe, 0o700)
	if err == nil {
		err = lookupSecondName(local, probe, first, second)
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(convertNameError(err), errInvalidName) {
		return false, nil
	}
	return err == nil, ignoreNotExist(err)
}

// lookupSecondName creates first in the directory probe, and returns nil if second then exists.
func lookupSecondName(local *os.Root, probe, first, second string) error {
	err := local.Mkdir(path.Join(probe, first), 0o700)
	lastCreated := probe
	if err == nil {
		lastCreated = path.Join(probe, first)
		_, err = local.Lstat(path.Join(probe, second))
	}
	if _, statErr := local.Lstat(lastCreated); errors.Is(statErr, fs.ErrNotExist) {
		return errProbeRemoved
	}
	return err
}

// checkLocalName returns an error if no file may be saved at filePath.
func checkLocalName(filePath string) error {
	if _, err := filepath.Localize(filePath); err != nil {
		return fmt.Errorf("%w: %w", errInvalidName, err)
	}
	names := strings.Split(filePath, "/")
	for index, name := range names {
		// orphanFinder would remove a directory with the name of a probe.
		if (index == 0 || index == len(names)-1 || strings.HasPrefix(name, probeName)) && source.IsPartialName(name) {
			return newReservedNameError(name)
		}
	}
	return nil
}
