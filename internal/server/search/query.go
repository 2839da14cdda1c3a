package search

import (
	"bytes"
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// MaxQueryBytes bounds the text of a search.
const MaxQueryBytes = 256

// asciiForms has the letters whose stroke Unicode does not decompose, and the punctuation that a keyboard lacks.
var asciiForms = map[rune]rune{'ø': 'o', 'ł': 'l', 'đ': 'd', 'ħ': 'h', 'ŧ': 't', '‘': '\'', '’': '\'', '“': '"', '”': '"', '„': '"', '‐': '-', '‑': '-', '–': '-', '—': '-'}

// foldText maps texts that differ in letter case, accents, typographic punctuation or Unicode normalization to one lowercase text.
// The simple case mappings come first, since full folding keeps the Turkish forms of "i" apart.
func foldText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf }) {
		return strings.ToLower(text)
	}
	return strings.Map(func(character rune) rune {
		if 0x300 <= character && character <= 0x36f { // Combining diacritical marks.
			return -1
		}
		return cmp.Or(asciiForms[character], character)
	}, norm.NFD.String(cases.Fold().String(strings.ToLower(strings.ToUpper(norm.NFC.String(text))))))
}

// Query is a parsed search text. A match has every word.
type Query struct {
	words []word
	// literals are in the folded text of every match.
	literals [][]byte
}

// word matches a text that contains it. A word with a wildcard also matches as a glob.
type word struct {
	text string
	// glob is "" without a wildcard. If it has no slash, it applies to each segment of a path.
	glob string
	// filters has the last segment of each alternative of glob.
	filters []*nameFilter
	// minSlashCount is at most the number of slashes in a path that glob matches.
	minSlashCount int
}

// pathMatcher is [Query.matches] for paths in byte order. It examines each directory once.
type pathMatcher struct {
	query     Query
	directory string
	// remaining has the words that directory does not match.
	remaining []word
}

func (m *pathMatcher) matches(foldedPath string) bool {
	name, hasPrefix := strings.CutPrefix(foldedPath, m.directory)
	if !hasPrefix || strings.IndexByte(name, '/') >= 0 || m.remaining == nil {
		var directory string
		directory, name = path.Split(foldedPath)
		m.directory, m.remaining = directory, slices.DeleteFunc(append(m.remaining[:0], m.query.words...), func(w word) bool { return directory != "" && w.matchesPath(directory) })
	}
	for index := range m.remaining {
		w := &m.remaining[index] // The directory lacks its text, so that ends in the name.
		if !strings.Contains(foldedPath[max(0, len(m.directory)-len(w.text)):], w.text) && (!mayMatchName(w.filters, name) || !w.matchesPath(foldedPath)) {
			return false
		}
	}
	return true
}

// wildcardPattern matches at least the parts of a glob that a match need not contain.
var wildcardPattern = regexp.MustCompile(`[\[{].*[\]}]|\\.|[*?/]`)

// subtreePattern matches the end of a glob that only selects what is below a directory.
var subtreePattern = regexp.MustCompile(`(/\*\*)+$`)

const wildcards, quotationMarks = "*?[{", `"'`

// trimPunctuation removes what surrounds a word of a quotation, a citation or a sentence. A leading dot starts a file's extension.
func trimPunctuation(field string) string {
	trimmed := strings.Trim(field, quotationMarks)
	if !strings.ContainsAny(field, wildcards) {
		trimmed = strings.TrimRight(strings.TrimLeft(field, quotationMarks+"("), quotationMarks+").,:;!")
	}
	return cmp.Or(trimmed, field)
}

// ParseQuery returns an error that a reader may see.
func ParseQuery(text string) (query Query, _ error) {
	if len(text) > MaxQueryBytes {
		return query, fmt.Errorf("the search text has %d bytes, and the limit is %d", len(text), MaxQueryBytes)
	}
	for _, field := range strings.Fields(foldText(strings.ReplaceAll(text, "\x00", " "))) {
		field = trimPunctuation(field)
		parsed, literals := word{text: field}, []string{field}
		isTemplate := strings.Count(field, "{") > 1 && !strings.ContainsAny(field, ",*?[") // Such as the name {x}{y}.json.
		if strings.ContainsAny(field, wildcards) && !isTemplate && doublestar.ValidatePattern(field) {
			if strings.Count(field, "{") > 1 { // Each multiplies the time of a match.
				return query, fmt.Errorf("pattern=%q must have at most one list in braces", field)
			}
			parsed.glob, literals = strings.TrimSuffix(field, "/"), wildcardPattern.Split(field, -1)
			if parsed.filters = listNameFilters(parsed.glob); strings.Contains(parsed.glob, "/") {
				parsed.glob = subtreePattern.ReplaceAllString(strings.TrimPrefix(parsed.glob, "/"), "") + "/**"
				parsed.minSlashCount = countRequiredSlashes(parsed.glob)
			}
		}
		query.words = append(query.words, parsed)
		for _, literal := range literals {
			query.literals = append(query.literals, []byte(literal))
		}
	}
	return query, nil
}

// countRequiredSlashes returns 0 for a glob in which a slash may be part of a list or a class.
func countRequiredSlashes(glob string) int {
	if strings.ContainsAny(glob, `[{\`) {
		return 0
	}
	return len(slices.DeleteFunc(strings.Split(glob, "/"), func(segment string) bool { return segment == "" || strings.Contains(segment, "**") })) - 1
}

func (q Query) hasLiterals(folded []byte) bool {
	return !slices.ContainsFunc(q.literals, func(literal []byte) bool { return !bytes.Contains(folded, literal) })
}

// matches reports whether each word matches foldedPath, or is in one of foldedTexts.
func (q Query) matches(foldedPath string, foldedTexts ...string) bool {
	for _, w := range q.words {
		if !w.matchesPath(foldedPath) && !slices.ContainsFunc(foldedTexts, func(text string) bool { return strings.Contains(text, w.text) }) {
			return false
		}
	}
	return true
}

func (w word) matchesPath(foldedPath string) bool {
	if isContained := strings.Contains(foldedPath, w.text); isContained || w.glob == "" || strings.Count(foldedPath, "/") < w.minSlashCount {
		return isContained
	}
	foldedPath = strings.TrimSuffix(foldedPath, "/")
	for segment := range strings.SplitSeq(foldedPath, "/") {
		switch {
		case !mayMatchName(w.filters, segment):
		case strings.Contains(w.glob, "/"):
			return doublestar.MatchUnvalidated(w.glob, foldedPath)
		case doublestar.MatchUnvalidated(w.glob, segment):
			return true
		}
	}
	return false
}

// findShortestMatch returns the first directory of path that matches, with its slash, or else path.
func (q Query) findShortestMatch(path string) string {
	for end := range len(path) {
		if path[end] == '/' && q.matches(foldText(path[:end+1])) {
			return path[:end+1]
		}
	}
	return path
}

// listDistinctWords returns a short text that has the same matches as text, since no word of a query has white space.
func listDistinctWords(text string) string {
	words := strings.Fields(foldText(text))
	slices.Sort(words)
	return strings.Clone(strings.Join(slices.Compact(words), " "))
}
