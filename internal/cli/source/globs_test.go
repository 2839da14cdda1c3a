package source

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

func TestGlobsMatchWhatTheFilterMatches(t *testing.T) {
	names := []string{"a", "a.log", "logs", "logs/a", "logs/b/a.log", "b/logs", "b/logs/c", "b/a.tmp", "b/c/d/a"}
	for _, pattern := range []string{"*.log", "logs", "logs/", "/logs", "/logs/", "b/*", "b/**", "**/a", "*.{log,tmp}", "./b", "b/c/", "[a-b]", "*", "*/", "**", "**/", "/**/", "/**", "**/**/", "logs[!0-9]*", "/b[^-x]logs"} {
		for _, prefix := range []string{"", "logs/", `r[1]/{a,b}*?\/`} {
			filter := Filter{Patterns: []string{pattern}}
			for _, name := range names {
				if actual, expected := changeset.MatchesExclusion(filter.ListGlobs(prefix), prefix+name), filter.MatchesPattern(name, false); actual != expected {
					t.Errorf("globs=%q path=%q: MatchesExclusion = %t, expected %t", filter.ListGlobs(prefix), prefix+name, actual, expected)
				}
			}
		}
	}
}

func TestNegatedClassMatchesNoSlash(t *testing.T) {
	for pattern, names := range map[string]map[string]bool{
		"/run[!0-9]*": {"run/a.csv": false, "run_old": true, "run1": false},
		"/a[^-x]b":    {"a/b": false, "a-b": false, "axb": false, "a5b": true},
		`/a\[!x]`:     {"a[!x]": true},
		"/a[[!]b":     {"a/b": false, "a!b": true},
	} {
		for name, expected := range names {
			if actual := (Filter{Patterns: []string{pattern}}).MatchesPattern(name, false); actual != expected {
				t.Errorf("pattern=%q name=%q: MatchesPattern = %t, expected %t", pattern, name, actual, expected)
			}
		}
	}
}
