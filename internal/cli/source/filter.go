package source

import (
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// versionControlNames are the names under which version-control systems keep their history and credentials.
var versionControlNames = []string{".git", ".hg", ".svn", ".bzr", ".jj", ".sl", ".pijul", "_darcs"}

// The names of incomplete downloads have this prefix and this suffix.
const (
	PartialPrefix = ".mirrormesh-"
	PartialSuffix = ".part"
)

// IsPartialName reports whether name is reserved for an incomplete download.
func IsPartialName(name string) bool {
	name = strings.ToLower(name) // The file system may ignore letter case.
	return strings.HasPrefix(name, PartialPrefix) && strings.HasSuffix(name, PartialSuffix)
}

// Filter selects the names to leave out of a source. The zero value leaves out only version-control data.
type Filter struct {
	// Patterns are globs in which ** matches any number of directories. One without a slash matches a
	// name at any depth, and any other the path from the root. A trailing slash matches only directories.
	Patterns []string
	// IncludesVersionControl keeps version-control data.
	IncludesVersionControl bool
}

// Validate checks the syntax of the patterns.
func (f Filter) Validate() error {
	for _, pattern := range f.Patterns {
		if glob := strings.TrimPrefix(path.Clean(pattern), "/"); glob == "." || !fs.ValidPath(glob) || !doublestar.ValidatePattern(glob) {
			return fmt.Errorf("pattern=%q must be a valid glob for names inside the source", pattern)
		}
	}
	return nil
}

// MatchesPattern reports whether a pattern matches name or a directory above it.
func (f Filter) MatchesPattern(name string, isDirectory bool) bool {
	for ; name != "." && len(f.Patterns) > 0; name, isDirectory = path.Dir(name), true {
		if slices.ContainsFunc(f.Patterns, func(pattern string) bool { return matchPattern(pattern, name, isDirectory) }) {
			return true
		}
	}
	return false
}

func matchPattern(pattern, name string, isDirectory bool) bool {
	glob, needsDirectory := strings.CutSuffix(pattern, "/")
	if !strings.Contains(glob, "/") {
		name = path.Base(name)
	}
	return (isDirectory || !needsDirectory) && doublestar.MatchUnvalidated(normalizeGlob(glob), name)
}

// classPattern matches an escaped character, or a character class.
var classPattern = regexp.MustCompile(`(?s)\\.|\[(?:\\.|[^\]])*\]`)

// normalizeGlob returns glob without a leading slash, and with negated classes that do not match a slash, as they would in doublestar.
func normalizeGlob(glob string) string {
	glob = strings.TrimPrefix(path.Clean(glob), "/")
	if !strings.Contains(glob, "[!") && !strings.Contains(glob, "[^") {
		return glob
	}
	return classPattern.ReplaceAllStringFunc(glob, func(match string) string {
		if strings.HasPrefix(match, "[!") || strings.HasPrefix(match, "[^") {
			return "[!/-/" + match[2:] // A single slash would form a range with a dash after it.
		}
		return match
	})
}

// findVersionControl returns the version-control data to leave out that name is or is under, or "".
func (f Filter) findVersionControl(name string) string {
	for ; name != "." && !f.IncludesVersionControl; name = path.Dir(name) {
		if slices.Contains(versionControlNames, path.Base(name)) {
			return name
		}
	}
	return ""
}

// FindVersionControl returns the innermost version-control data that name is or is under, or "".
func FindVersionControl(name string) string { return Filter{}.findVersionControl(name) }

// exclude reports whether filter leaves name out, and records version-control data that it does.
func (t *Tree) exclude(filter Filter, name string, isDirectory bool) bool {
	if filter.MatchesPattern(name, isDirectory) {
		return true
	}
	found := filter.findVersionControl(name)
	if found != "" && !t.isVersionControl[found] {
		if t.isVersionControl == nil {
			t.isVersionControl = map[string]bool{}
		}
		t.VersionControl, t.isVersionControl[found] = append(t.VersionControl, found), true
	}
	return found != ""
}

// ApplyFilter removes the files that filter leaves out. It returns the name of the first of them that has a checksum, or "".
func (t *Tree) ApplyFilter(filter Filter) (listedName string, _ error) {
	for file, err := range t.ListFiles() {
		if err == nil && t.exclude(filter, file.Name, false) {
			if listedName == "" && len(file.Checksums) > 0 {
				listedName = file.Name
			}
			t.FileCount, t.ByteCount, err = t.FileCount-1, t.ByteCount-file.Size, t.files.delete(file.Name)
		}
		if err != nil {
			return "", err
		}
	}
	return listedName, nil
}
