package ledger

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Reason is why a ledger was set aside. It is part of the directory's name.
type Reason string

// The reasons.
const (
	// ReasonDamaged is for a ledger that failed repeatedly.
	ReasonDamaged Reason = "damaged"
	// ReasonAbandoned is for a ledger that may be on another branch than the archive.
	ReasonAbandoned Reason = "abandoned"
)

// Directory is the location of a ledger, beside which earlier ones are kept as PATH.REASON-NUMBER.
type Directory struct {
	Path       string
	FileSystem vfs.FS
}

// ListSetAside returns the paths of the ledgers that were set aside for reason, the latest first.
func (d Directory) ListSetAside(reason Reason) ([]string, error) {
	numbers, err := d.listNumbers(reason)
	paths := make([]string, len(numbers))
	for index, number := range numbers {
		paths[index] = d.formatPath(reason, number)
	}
	return paths, err
}

func (d Directory) formatPath(reason Reason, number int) string {
	return d.Path + "." + string(reason) + "-" + strconv.Itoa(number)
}

// listNumbers returns the numbers in use for reason, in descending order.
func (d Directory) listNumbers(reason Reason) (numbers []int, err error) {
	names, err := d.FileSystem.List(d.FileSystem.PathDir(d.Path))
	for _, name := range names {
		number, parseErr := strconv.Atoi(name[strings.LastIndexByte(name, '-')+1:])
		if parseErr == nil && name == d.FileSystem.PathBase(d.formatPath(reason, number)) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	slices.Reverse(numbers)
	return numbers, err
}

// SetAside renames the closed ledger, so that the next [Open] creates an empty one. It returns the new path.
func (d Directory) SetAside(reason Reason) (string, error) { return d.moveAside(d.Path, reason) }

// Abandon renames the closed, damaged ledger at path, so that it is never reinstated.
func (d Directory) Abandon(path string) error {
	_, err := d.moveAside(path, ReasonAbandoned)
	return err
}

func (d Directory) moveAside(oldPath string, reason Reason) (string, error) {
	numbers, err := d.listNumbers(reason)
	if err != nil {
		return "", err
	}
	path := d.formatPath(reason, slices.Max(append(numbers, 0))+1)
	return path, d.rename(oldPath, path)
}

// Reinstate makes the ledger at path, which was set aside, the current one. The closed current
// ledger is deleted if isRedundant, and is otherwise set aside in turn.
func (d Directory) Reinstate(path string, isRedundant bool) (err error) {
	if isRedundant {
		err = discard(d.FileSystem, d.Path)
	}
	// Files of other programs keep the directory of a discarded ledger in place.
	if _, statErr := d.FileSystem.Stat(d.Path); err == nil && !errors.Is(statErr, fs.ErrNotExist) {
		_, err = d.SetAside(ReasonDamaged)
	}
	if err != nil {
		return err
	}
	return d.rename(path, d.Path)
}

// DeleteSetAside deletes the ledger at path. Files of other programs move to the current ledger's directory.
func (d Directory) DeleteSetAside(path string) error {
	return discardPath(d.FileSystem, path, d.Path)
}

func (d Directory) rename(oldPath, newPath string) error {
	if err := d.FileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	parent, err := d.FileSystem.OpenDir(d.FileSystem.PathDir(d.Path))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
