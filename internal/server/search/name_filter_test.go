package search

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
)

func TestFiltersHideNoMatchOfAGlob(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	join := func(maxCount int, parts ...string) (text string) {
		for range 1 + random.IntN(maxCount) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	long, matchCount := strings.Repeat("a", 70), 0
	for range 3000 {
		glob := join(4, "a", "ж", "*", "*", "?", "[ab]", "[!a]", "[ж-я]", "{a,b*}", "{a/b,}", "a/", "**/", `\?`, long)
		query, err := ParseQuery(glob)
		// In the library, a negated class also matches a slash.
		if err != nil || query.words[0].glob == "" || (strings.Contains(glob, "!") && strings.Contains(glob, "/")) {
			continue
		}
		for range 50 {
			path, w := join(4, "a", "b", "ж", "?", "a/", long)+join(1, "a", "b", "ж"), query.words[0]
			isExpected := strings.Contains(w.glob, "/") && doublestar.MatchUnvalidated(w.glob, path) && doublestar.MatchUnvalidated(strings.TrimSuffix(w.glob, "/**"), path) ||
				!strings.Contains(w.glob, "/") && doublestar.MatchUnvalidated(w.glob, path[strings.LastIndex(path, "/")+1:])
			if !isExpected {
				continue
			}
			if matchCount++; !query.hasLiterals([]byte(path)) || !(&pathMatcher{query: query}).matches(path) {
				t.Fatalf("glob=%q does not find path=%q", glob, path)
			}
		}
	}
	if matchCount < 5000 {
		t.Errorf("matchCount = %d, expected at least 5000", matchCount)
	}
}
