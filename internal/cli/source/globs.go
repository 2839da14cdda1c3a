package source

import "strings"

// globEscaper makes a path a glob that matches only itself.
var globEscaper = strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, "]", `\]`, "{", `\{`, "}", `\}`)

// ListGlobs returns globs that match prefix followed by a file's name exactly if [Filter.MatchesPattern] accepts that name.
// prefix is empty or ends with a slash.
func (f Filter) ListGlobs(prefix string) (globs []string) {
	for _, pattern := range f.Patterns {
		relative, needsDirectory := strings.CutSuffix(pattern, "/")
		glob := globEscaper.Replace(prefix)
		if !strings.Contains(relative, "/") {
			glob += "**/"
		}
		if relative = normalizeGlob(relative); strings.Trim(strings.ReplaceAll(relative, "**", ""), "/") == "" {
			relative = "*" // "**" would also match the top of the tree, which is no entry.
		}
		glob += relative
		if globs = append(globs, glob+"/**/*"); !needsDirectory {
			globs = append(globs, glob)
		}
	}
	return globs
}
