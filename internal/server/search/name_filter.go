package search

import (
	"path"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
)

// nameFilter is a bit-parallel automaton that accepts at least the names that a glob of one segment matches. It
// takes one step for each byte, and never backtracks. Bit n is set if a prefix matches n tokens.
type nameFilter struct {
	// A byte sets each bit of advances that follows a set one, and keeps each bit of loops.
	advances, loops [256]uint64
	finalBit        uint64
}

var (
	// quotedPattern matches a glob in which a slash, a brace, a bracket or a comma may be literal.
	quotedPattern = regexp.MustCompile(`\\|\[[^\]]*[/{},]`)
	tokenPattern  = regexp.MustCompile(`(?s)\[[^\]]*\]|.`)
)

// listNameFilters returns a filter for the last segment of each alternative of glob, which has at most one list in braces.
func listNameFilters(glob string) (filters []*nameFilter) {
	if quotedPattern.MatchString(glob) {
		glob = "*"
	}
	before, rest, _ := strings.Cut(glob, "{")
	list, after, _ := strings.Cut(rest, "}")
	for alternative := range strings.SplitSeq(list, ",") {
		filters = append(filters, newNameFilter(path.Base(subtreePattern.ReplaceAllString(before+alternative+after, ""))))
	}
	return filters
}

func newNameFilter(glob string) *nameFilter {
	f := &nameFilter{finalBit: 1}
	for _, token := range tokenPattern.FindAllString(glob, -1) {
		isRest := f.finalBit == 1<<63 // No bit is left, so anything may follow.
		if token != "*" && !isRest {
			f.finalBit <<= 1
		}
		for value := range 256 {
			switch {
			case token == "*" || isRest, !utf8.RuneStart(byte(value)):
				f.loops[value] |= f.finalBit
			case value >= utf8.RuneSelf || doublestar.MatchUnvalidated(token, string(rune(value))):
				f.advances[value] |= f.finalBit
			}
		}
	}
	return f
}

func mayMatchName(filters []*nameFilter, name string) bool {
	for _, f := range filters {
		if name == "" || (f.advances[name[len(name)-1]]|f.loops[name[len(name)-1]])&f.finalBit == 0 {
			continue // Most names fail on their last byte.
		}
		state := uint64(1)
		for index := 0; index < len(name) && state != 0; index++ {
			state = state<<1&f.advances[name[index]] | state&f.loops[name[index]]
		}
		if state&f.finalBit != 0 {
			return true
		}
	}
	return false
}
