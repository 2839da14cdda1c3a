package localcopy

import (
	"context"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// State is the result of comparing one local file with the manifest.
type State string

// The states of a local file.
const (
	Equal      State = "equal"
	Modified   State = "modified"
	Missing    State = "missing"
	Extra      State = "extra"
	Unreadable State = "unreadable"
)

// Mismatch is a local file that does not match the manifest.
type Mismatch struct {
	// Path is relative to the local directory.
	Path  string `json:"path"`
	State State  `json:"state"`
	Error string `json:"error,omitempty"`
}

// Comparison is the result of [Tree.Compare].
type Comparison struct {
	EqualCount int64 `json:"equal_count"`
	// Mismatches is sorted by path.
	Mismatches []Mismatch `json:"mismatches"`
	// RetiredCount counts the compared files that have been retired since their epoch, and Retired has the first of them.
	RetiredCount int64         `json:"retired_count,omitempty"`
	Retired      []client.File `json:"-"`
}

// RecordRetirement counts file if it is retired.
func (c *Comparison) RecordRetirement(file client.File) {
	if file.RetiredEpoch == 0 {
		return
	}
	if c.RetiredCount++; c.RetiredCount <= maxFailureCount {
		c.Retired = append(c.Retired, file)
	}
}

// Record adds the result of [Comparer.CompareFile] for path.
func (c *Comparison) Record(path string, state State, err error) {
	switch {
	case err != nil:
		c.Mismatches = append(c.Mismatches, Mismatch{path, Unreadable, err.Error()})
	case state != Equal:
		c.Mismatches = append(c.Mismatches, Mismatch{Path: path, State: state})
	default:
		c.EqualCount++
	}
}

// Compare hashes the local copy of every file. With findExtra it also reports local files that the
// archive lacks, and holds every path in memory for that.
func (t Tree) Compare(ctx context.Context, findExtra bool) (Comparison, error) {
	var mutex sync.Mutex
	comparison := Comparison{Mismatches: []Mismatch{}}
	expectedPaths := pathSet{}
	addExpected := func(target *Target) (bool, error) {
		comparison.RecordRetirement(target.File) // No other goroutine uses those fields.
		if findExtra {
			expectedPaths.addFile(target.Path)
		}
		return true, nil
	}
	err := t.visitRuns(ctx, addExpected, func(ctx context.Context, directoryPath string, run []*Target) error {
		directory, directoryErr := t.Local.OpenRoot(directoryPath)
		if directoryErr == nil {
			defer func() { _ = directory.Close() }() // It is read-only.
		}
		var compared Comparison
		for _, target := range run {
			state, err := t.compareTarget(ctx, directory, target)
			compared.Record(target.Path, state, err)
			t.Observer.AddDone(1, target.File.Size)
		}
		mutex.Lock()
		defer mutex.Unlock()
		comparison.EqualCount += compared.EqualCount
		comparison.Mismatches = append(comparison.Mismatches, compared.Mismatches...)
		return nil
	})
	if err == nil && findExtra {
		var extras []extraEntry
		extras, err = listExtra(ctx, rootFS{t.Local}, expectedPaths, t.Selector)
		for _, extra := range extras {
			if extra.err != nil || !extra.isDirectory {
				comparison.Record(extra.path, Extra, extra.err)
			}
		}
	}
	slices.SortFunc(comparison.Mismatches, func(a, b Mismatch) int { return strings.Compare(a.Path, b.Path) })
	return comparison, err
}

// compareTarget uses directory, that of target or nil, for a regular file. A link may leave it, and is followed from the top.
func (t Tree) compareTarget(ctx context.Context, directory *os.Root, target *Target) (State, error) {
	if name := path.Base(target.Path); directory != nil {
		if info, err := directory.Lstat(name); err == nil && info.Mode().IsRegular() {
			return t.Comparer.compareEntry(ctx, directory, name, target.Path, info, target.File)
		}
	}
	return t.Comparer.CompareFile(ctx, t.Local, target.Path, target.File)
}
