package source

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// ErrIneffectiveExclude is wrapped by the errors of [ExcludeGuard.CheckName].
var ErrIneffectiveExclude = errors.New("a pattern does not exclude what it names")

// ExcludeGuard detects a pattern that names an entry without matching it: a local path as a shell completes it, a path
// in the archive or a bucket, a name with glob characters or in another spelling, or a comma-separated list.
// The zero value accepts every name.
type ExcludeGuard struct {
	// intended has the other readings of the patterns, and written the pattern that each comes from.
	intended, written []string
}

// NewExcludeGuard returns the guard for the patterns of a tree. directory is its local path, or "". Each of prefixes is
// another name of it, with a trailing slash.
func NewExcludeGuard(patterns []string, directory string, prefixes ...string) (guard ExcludeGuard) {
	for _, pattern := range patterns {
		readings := []string{pattern}
		// A pattern that names an entry from the top of the tree is meant that way.
		if _, err := os.Lstat(directory + "/" + pattern); directory == "" || err != nil {
			readings = listReadings(pattern, directory, prefixes)
		}
		for _, reading := range readings {
			if storedName := findStoredName(directory, reading); storedName != "" {
				readings = append(readings, "/"+storedName)
			}
		}
		for _, reading := range readings {
			for _, glob := range []string{reading, escapeBrackets(reading)} {
				for _, intended := range []string{glob, norm.NFC.String(glob), norm.NFD.String(glob)} {
					if intended != pattern && !slices.Contains(guard.intended, intended) && (Filter{Patterns: []string{intended}}).Validate() == nil {
						guard.intended, guard.written = append(guard.intended, intended), append(guard.written, pattern)
					}
				}
			}
		}
	}
	return guard
}

// findStoredName returns the spelling with which the tree at directory lists the existing name, if that has another letter case, and otherwise "".
func findStoredName(directory, name string) (storedName string) {
	name = strings.TrimPrefix(path.Clean(name), "/")
	if _, err := os.Lstat(directory + "/" + name); directory == "" || err != nil {
		return ""
	}
	for segment := range strings.SplitSeq(name, "/") {
		spelling := segment
		for entry, err := range readDirectory(os.DirFS(directory), cmp.Or(storedName, ".")) {
			if err == nil && strings.EqualFold(entry.Name(), segment) {
				if spelling = entry.Name(); spelling == segment {
					break
				}
			}
		}
		storedName = path.Join(storedName, spelling)
	}
	if storedName == name {
		return ""
	}
	return storedName
}

// escapeBrackets escapes the glob characters that do not match themselves.
var escapeBrackets = strings.NewReplacer(`\`, `\\`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`).Replace

// listSpellings returns pattern, and the patterns in it if it is a comma-separated list or has surrounding white space.
// Nobody means to exclude everything, so the comma of "*,v" and the space of "* " are literal.
func listSpellings(pattern string) []string {
	parts := []string{filepath.ToSlash(pattern)}
	if !strings.Contains(pattern, "{") && !strings.Contains(pattern, `\,`) {
		parts = strings.Split(parts[0], ",")
	}
	for index, part := range parts {
		if parts[index] = strings.TrimSpace(part); parts[index] == "*" {
			return []string{pattern}
		}
	}
	return append([]string{pattern, filepath.ToSlash(strings.TrimSpace(pattern))}, parts...)
}

// listOuterPrefixes returns prefixes and the last segments of directory, each with and without a leading slash.
// tar and rsync start a pattern with the name of the tree.
func listOuterPrefixes(directory string, prefixes []string) (outer []string) {
	absolute, _ := filepath.Abs(directory) // After an error it has no segment.
	names := slices.Clone(prefixes)
	for _, rest, hasSlash := strings.Cut(filepath.ToSlash(absolute), "/"); hasSlash && directory != ""; _, rest, hasSlash = strings.Cut(rest, "/") {
		names = append(names, rest+"/")
	}
	for _, name := range names {
		// If the tree has an entry with the first name, the pattern is about that entry.
		first, _, _ := strings.Cut(name, "/")
		if _, err := os.Lstat(directory + "/" + first); first != "" && (directory == "" || err != nil) {
			outer = append(outer, name, "/"+name)
		}
	}
	return outer
}

// listReadings returns the patterns that the author of pattern may have meant.
func listReadings(pattern, directory string, prefixes []string) (readings []string) {
	prefixes = slices.Concat(prefixes, listOuterPrefixes(directory, prefixes))
	for _, spelling := range listSpellings(pattern) {
		readings = append(readings, spelling)
		if home, err := os.UserHomeDir(); err == nil && strings.HasPrefix(spelling, "~/") { // A shell does not expand --exclude=~/NAME.
			spelling = filepath.ToSlash(home) + spelling[1:]
		}
		if name, isInside := FindNameInTree(directory, spelling); isInside {
			readings = append(readings, "/"+name)
		}
		for _, prefix := range prefixes {
			if name, hasPrefix := strings.CutPrefix(spelling, prefix); hasPrefix && prefix != "" {
				readings = append(readings, "/"+name)
			}
		}
	}
	return readings
}

// IsEmpty reports whether CheckName accepts every name.
func (g ExcludeGuard) IsEmpty() bool { return len(g.intended) == 0 }

// CheckName fails if a pattern was probably meant to match name, which none matches.
func (g ExcludeGuard) CheckName(name string, isDirectory bool) error {
	for index, intended := range g.intended {
		if (Filter{Patterns: g.intended[index : index+1]}).MatchesPattern(name, isDirectory) {
			advice := ""
			if strings.Contains(g.written[index], ",") && !strings.Contains(intended, ",") {
				advice = `; a literal comma is \,`
			}
			return fmt.Errorf("%w: --exclude=%q does not match %q, since it is one glob, relative to the top of the tree and compared byte by byte; pass --exclude=%q%s",
				ErrIneffectiveExclude, g.written[index], name, intended, advice)
		}
	}
	return nil
}

// FindNameInTree returns the slash-separated name, in the tree at directory, of localPath, which need not exist.
// It follows links until the path has entered the tree, and none after that. The tree itself is not inside.
func FindNameInTree(directory, localPath string) (name string, isInside bool) {
	workingDirectory, err := os.Getwd()
	resolve := func(relative string) (string, error) {
		if !filepath.IsAbs(relative) {
			relative = workingDirectory + "/" + relative // filepath.Join would remove a ".." that follows a link.
		}
		return filepath.EvalSymlinks(relative)
	}
	root, rootErr := resolve(directory)
	if directory == "" || err != nil || rootErr != nil {
		return "", false
	}
	localPath = filepath.ToSlash(localPath) + "/"
	for end := range len(localPath) + 1 {
		if (end == 0 && filepath.IsAbs(localPath)) || (end > 0 && localPath[end-1] != '/') || strings.Contains("/"+localPath[end:], "/../") {
			continue
		}
		resolved, err := resolve(localPath[:end])
		if err != nil {
			break
		}
		if relative, err := filepath.Rel(root, resolved); err == nil && filepath.IsLocal(relative) {
			name = path.Join(filepath.ToSlash(relative), localPath[end:])
			return name, name != "."
		}
	}
	return "", false
}
