package source

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

func TestGlobsMatchWhatTheFilterMatches(t *testing.T) {
	names := []string{"a", "a.log", "logs", "logs/a", "logs/b/a.log", "b/logs", "b/logs/c", "b/a.tmp", "b/c/d/a"}
	for _, pattern := range []string{"*.log", "logs", "logs/", "/logs", "/logs/", "b/*", "b/**", "**/a", "*.{log,tmp}", "./b", "b/c/", "[a-b]", "*", "*/"} {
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
