// Package selection decides which files of a directory a command takes: the options --include, --exclude, --files-from and --skip-retired.
//
// Invariant: a file of the archive and a local file with the same path are either both selected, or neither.
package selection

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxPathCount bounds the lines of a list, and maxListBytes their total length.
	MaxPathCount = 10_000_000
	maxListBytes = 1 << 30
	// maxNamedCount missing paths are named.
	maxNamedCount = 20
)

// Options selects the files that meet all of its conditions. Paths and patterns are relative to the directory.
type Options struct {
	// Includes and Excludes have the syntax of [source.Filter]. A file must match one of Includes, if there are any, and none of Excludes.
	Includes, Excludes []string
	// Paths, if not nil, are the only files and directories to take.
	Paths []string
	// SkipsRetired leaves out the files of a past epoch that have been retired since.
	SkipsRetired bool
}

// Selector applies [Options]. A nil *Selector selects everything. It is safe for concurrent use.
type Selector struct {
	options Options
	// isUsedInclude and isUsedPath record which patterns and paths have matched a file of the archive.
	isUsedInclude []atomic.Bool
	isUsedPath    map[string]*atomic.Bool
	// retiredPaths has the paths that SkipsRetired has left out, as keys.
	retiredPaths sync.Map
	// ExplainMiss, if set, returns why a listed path has no file: it may be retired, or the epoch unconfirmed.
	ExplainMiss func(listedPath string) error
}

// New returns nil if options selects everything.
func New(options Options) (*Selector, error) {
	if len(options.Includes)+len(options.Excludes) == 0 && options.Paths == nil && !options.SkipsRetired {
		return nil, nil
	}
	s := &Selector{options: options, isUsedInclude: make([]atomic.Bool, len(options.Includes)), isUsedPath: map[string]*atomic.Bool{}}
	for _, listed := range options.Paths {
		s.isUsedPath[listed] = new(atomic.Bool)
	}
	return s, source.Filter{Patterns: slices.Concat(options.Includes, options.Excludes)}.Validate()
}

// ReadPaths returns the paths of a list, which has one on each line that is not blank. It drops a leading "./" and a trailing slash.
func ReadPaths(list io.Reader) ([]string, error) {
	paths, byteCount := []string{}, 0
	lines := bufio.NewScanner(textfile.NewReader(list))
	lines.Split(scanLines)
	for lineNumber := 1; lines.Scan(); lineNumber++ {
		line := lines.Text()
		if byteCount += len(line) + 1; lineNumber > MaxPathCount || byteCount > maxListBytes {
			return nil, fmt.Errorf("the list must have at most %d lines and %d bytes", MaxPathCount, maxListBytes)
		}
		if strings.TrimSpace(line) == "" {
			continue
		}
		line = strings.TrimSuffix(strings.TrimPrefix(line, "./"), "/")
		if err := manifest.ValidatePath(line); err != nil {
			return nil, fmt.Errorf("line %d must be a path relative to the directory: %w", lineNumber, err)
		}
		paths = append(paths, line)
	}
	return paths, lines.Err()
}

// scanLines is [bufio.ScanLines], except that a carriage return alone also ends a line.
func scanLines(data []byte, atEOF bool) (int, []byte, error) {
	if index := bytes.IndexAny(data, "\r\n"); index >= 0 && index+1 < len(data) && data[index] == '\r' && data[index+1] != '\n' {
		return index + 1, data[:index], nil
	}
	return bufio.ScanLines(data, atEOF)
}

// String returns a digest that is equal for equal options.
func (s *Selector) String() string {
	if s == nil {
		return ""
	}
	return signing.HashBytes("selection/1", fmt.Appendf(nil, "%#v", s.options)).String()
}

// SelectsPath reports whether the local entry at name is selected. Call it after a complete [Selector.Walk].
func (s *Selector) SelectsPath(name string, isDirectory bool) bool {
	if s == nil {
		return true
	}
	_, isRetired := s.retiredPaths.Load(name)
	isIncluded := len(s.options.Includes) == 0 || source.Filter{Patterns: s.options.Includes}.MatchesPattern(name, isDirectory)
	return isIncluded && !isRetired && s.isListed(name, false) && !s.isExcluded(name, isDirectory)
}

// MaySelectUnder reports whether a path under directory may be selected.
func (s *Selector) MaySelectUnder(directory string) bool {
	return s == nil || !s.isExcluded(directory, true)
}

func (s *Selector) isExcluded(name string, isDirectory bool) bool {
	return source.Filter{Patterns: s.options.Excludes}.MatchesPattern(name, isDirectory)
}

// isListed reports whether the list, if there is one, has name or a directory above it.
func (s *Selector) isListed(name string, marksUsed bool) bool {
	isListed := s.options.Paths == nil
	for ; name != "." && s.options.Paths != nil; name = path.Dir(name) {
		if isUsed := s.isUsedPath[name]; isUsed != nil {
			if isListed = true; marksUsed {
				isUsed.Store(true)
			}
		}
	}
	return isListed
}

// selectsFile also records what has matched.
func (s *Selector) selectsFile(name string, file client.File) bool {
	if !s.isListed(name, true) {
		return false
	}
	isIncluded := len(s.options.Includes) == 0
	for index := range s.options.Includes {
		if (!isIncluded || !s.isUsedInclude[index].Load()) && (source.Filter{Patterns: s.options.Includes[index : index+1]}).MatchesPattern(name, false) {
			s.isUsedInclude[index].Store(true)
			isIncluded = true
		}
	}
	if s.options.SkipsRetired && file.RetiredEpoch != 0 {
		s.retiredPaths.Store(name, nil)
		return false
	}
	return isIncluded && !s.isExcluded(name, false)
}

// findRanges returns a superset of the selected files, so that the other parts of the manifest are not downloaded.
func (s *Selector) findRanges() (ranges client.Selection) {
	if s.options.Paths != nil {
		return client.Selection{Paths: s.options.Paths}
	}
	for _, pattern := range s.options.Includes {
		glob := strings.TrimPrefix(path.Clean(pattern), "/")
		prefix := glob[:strings.IndexAny(glob+"*", `*?[{\`)]
		if !strings.Contains(strings.TrimSuffix(pattern, "/"), "/") || prefix == "" {
			return client.Selection{}
		}
		ranges.Prefixes = append(ranges.Prefixes, strings.TrimSuffix(prefix, "/")) // "a/**" also matches "a".
	}
	return ranges
}

// WalkFunc is [client.Snapshot.Walk].
type WalkFunc func(context.Context, client.Selection) iter.Seq2[client.File, error]

// Walk yields the selected files of directory, the root of walk.
func (s *Selector) Walk(ctx context.Context, walk WalkFunc, directory string) iter.Seq2[client.File, error] {
	if s == nil {
		return walk(ctx, client.Selection{})
	}
	return func(yield func(client.File, error) bool) {
		if s.options.Paths != nil && len(s.options.Paths) == 0 {
			return
		}
		for file, err := range walk(ctx, s.findRanges()) {
			if (err != nil || s.selectsFile(strings.TrimPrefix(file.Path, directory+"/"), file)) && !yield(file, err) {
				return
			}
		}
	}
}

// ListUnusedIncludes returns the patterns that have matched no file of a complete [Selector.Walk].
func (s *Selector) ListUnusedIncludes() (patterns []string) {
	for index := 0; s != nil && index < len(s.isUsedInclude); index++ {
		if !s.isUsedInclude[index].Load() {
			patterns = append(patterns, s.options.Includes[index])
		}
	}
	return patterns
}

// CheckPathsFound returns an error that wraps those of ExplainMiss, or else [client.ErrNotFound], if a complete [Selector.Walk] has not found every listed path.
func (s *Selector) CheckPathsFound() error {
	if s == nil {
		return nil
	}
	missing := slices.DeleteFunc(slices.Collect(maps.Keys(s.isUsedPath)), func(listed string) bool { return s.isUsedPath[listed].Load() })
	slices.Sort(missing)
	var failures []error
	for _, listed := range missing[:min(len(missing), maxNamedCount)] {
		var err error
		if s.ExplainMiss != nil {
			err = s.ExplainMiss(listed)
		}
		err = fmt.Errorf("listed path %q: %w", listed, cmp.Or(err, client.ErrNotFound))
		if listed != strings.TrimSpace(listed) {
			err = fmt.Errorf("%w; the spaces around it count as part of the path", err)
		}
		failures = append(failures, err)
	}
	if len(missing) > maxNamedCount {
		failures = append(failures, fmt.Errorf("the directory lacks %d more listed paths", len(missing)-maxNamedCount))
	}
	return errors.Join(failures...)
}
