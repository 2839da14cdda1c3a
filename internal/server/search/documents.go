package search

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/description"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// ReadmeNames has the names of a data set's README, in their order of precedence.
var ReadmeNames = []string{"README.md", "Readme.md", "readme.md", "README", "README.txt", "readme.txt", "README.rst"}

// MaxReadmeBytes is how much of a README is shown and searched.
const MaxReadmeBytes = 64 << 10

// ReadDocument returns the verified start of a description or a README. It reads no description that exceeds its limit.
func ReadDocument(ctx context.Context, reader Reader, file lookup.File) ([]byte, error) {
	length := file.Object.Size
	if !isDescription(file.Path) {
		length = min(length, MaxReadmeBytes)
	}
	if length == 0 || description.CheckSize(length) != nil {
		return nil, nil
	}
	buffer := bytes.NewBuffer(make([]byte, 0, length))
	err := reader.CopyRange(ctx, file, content.Span{Length: length}, buffer)
	return buffer.Bytes(), err
}

func isDescription(filePath string) bool {
	return slices.Contains(description.Names, path.Base(filePath))
}

// document is a live file that may describe its directory.
type document struct {
	file lookup.File
	// summary is nil until the file has been read.
	summary   atomic.Pointer[summary]
	hasFailed atomic.Bool
}

type summary struct {
	title, authors string
	words          string
}

// maxSummaryLength bounds the characters of a title, or of the authors, in a list.
const maxSummaryLength = 300

func shortenText(text string) string {
	if characters := []rune(text); len(characters) > maxSummaryLength {
		return string(characters[:maxSummaryLength]) + "…"
	}
	return text
}

// load holds the size of a description in parsedBytes while it parses it.
func (d *document) load(ctx context.Context, reader Reader, parsedBytes *semaphore.Weighted) error {
	readContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	data, err := ReadDocument(readContext, reader, d.file)
	if err != nil {
		d.hasFailed.Store(true)
		return err
	}
	if !isDescription(d.file.Path) {
		d.summary.Store(&summary{words: listDistinctWords(DecodeReadme(data))})
		return nil
	}
	if err := parsedBytes.Acquire(ctx, int64(len(data))); err != nil {
		return err
	}
	defer parsedBytes.Release(int64(len(data)))
	parsed, _ := description.Parse(path.Base(d.file.Path), data) // The data set's page reports the error.
	var authors []string
	for _, author := range parsed.Authors {
		authors = append(authors, author.String())
	}
	text := parsed.JoinText()
	if parsed.DOI != "" { // A reader may paste it in any of its forms.
		text += parsed.FormatDOIURL() + " doi:" + parsed.DOI
	}
	d.summary.Store(&summary{shortenText(parsed.Title), shortenText(strings.Join(authors, ", ")), listDistinctWords(text)})
	return nil
}

// DecodeReadme returns data as valid UTF-8.
func DecodeReadme(data []byte) string {
	text, _ := io.ReadAll(textfile.NewReader(bytes.NewReader(data))) // The decoder replaces what is invalid.
	return strings.ToValidUTF8(string(text), "\uFFFD")
}

type dataSet struct {
	directory, foldedPath string
	// documents has the descriptions in their order of precedence, and then the README.
	documents []*document
}

// listDataSets groups documents, which are keyed by path.
func listDataSets(documents map[string]*document) (dataSets []dataSet) {
	directories := map[string]bool{}
	for filePath := range documents {
		if directory, _ := path.Split(filePath); isDescription(filePath) {
			directories[strings.TrimSuffix(directory, "/")] = true
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(directories)) {
		prefix := manifest.FormatPrefix(directory)
		found := dataSet{directory: directory, foldedPath: foldText(prefix)}
		for _, name := range slices.Concat(description.Names, ReadmeNames) {
			if d := documents[prefix+name]; d != nil {
				if found.documents = append(found.documents, d); !isDescription(name) {
					break
				}
			}
		}
		dataSets = append(dataSets, found)
	}
	return dataSets
}

// DataSetMatch is a directory with a description. Title and Authors may be empty.
type DataSetMatch struct{ Directory, Title, Authors string }

// DataSetMatches is the result of [Snapshot.FindDataSets].
type DataSetMatches struct {
	// Matches has those with every word in the title, the authors or the path first. Each part is in byte order.
	Matches []DataSetMatch
	// UnreadCount is the number of data sets that may be missing, because a document of theirs has not been read.
	UnreadCount int
	// SkippedCount is the number of data sets that were not examined before the deadline.
	SkippedCount int
}

// FindDataSets returns the data sets at or under directory that match query, which may be empty. It ignores the text of a blocked file.
// deadline applies only to a query with words.
func (s *Snapshot) FindDataSets(query Query, directory string, deadline time.Time) (result DataSetMatches) {
	var laterMatches []DataSetMatch
	var texts []string
	prefix := manifest.FormatPrefix(directory)
	for _, candidate := range s.dataSets {
		if candidate.directory != directory && !strings.HasPrefix(candidate.directory, prefix) {
			continue
		}
		if len(query.words) > 0 && time.Now().After(deadline) {
			result.SkippedCount++
			continue
		}
		match, isUnread := DataSetMatch{Directory: candidate.directory}, false
		texts = texts[:0]
		for _, d := range candidate.documents {
			switch loaded := d.summary.Load(); {
			case s.reader.CheckBlocked(d.file) != nil:
			case loaded == nil:
				isUnread = true
			default:
				match.Title, match.Authors, texts = cmp.Or(match.Title, loaded.title), cmp.Or(match.Authors, loaded.authors), append(texts, loaded.words)
			}
		}
		switch {
		case !query.matches(candidate.foldedPath, texts...):
			if isUnread {
				result.UnreadCount++
			}
		case len(query.words) == 0 || query.matches(candidate.foldedPath, foldText(match.Title), foldText(match.Authors)):
			result.Matches = append(result.Matches, match)
		default:
			laterMatches = append(laterMatches, match)
		}
	}
	result.Matches = append(result.Matches, laterMatches...)
	return result
}
