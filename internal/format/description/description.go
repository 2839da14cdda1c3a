// Package description reads the files that make a directory a data set, and formats its citation.
//
// Invariant: a Description is plain, valid UTF-8 text of bounded size, whatever the file contains.
package description

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

// The names of the description files.
const (
	CitationName = "CITATION.cff"
	DataCiteName = "datacite.json"
)

// Names has the names of the description files, in their order of precedence.
var Names = []string{CitationName, DataCiteName}

// MaxBytes bounds a description file, and its text after YAML aliases are expanded.
const MaxBytes = 1 << 20

// maxItemCount bounds the authors, licences and keywords together, each of which costs a page far more than its bytes.
const maxItemCount = 20_000

// Author is a person, who has a FamilyName or a GivenName, or else has only a Name.
type Author struct {
	Name, GivenName, FamilyName string
	IsOrganization              bool
	// ORCID is a URL, or empty.
	ORCID string
	// particle and suffix join FamilyName only after the size check, since an alias can repeat them.
	particle, suffix string
}

// String returns the name in reading order.
func (a Author) String() string {
	return cmp.Or(strings.TrimSpace(a.GivenName+" "+a.FamilyName), a.Name)
}

// License has a Name, and may have a short Identifier and an HTTP URL.
type License struct{ Name, Identifier, URL string }

// Description describes a data set. Any field may be empty.
type Description struct {
	Title, Abstract, Version, Publisher string
	// DOI starts with "10.". Date is a year, or has the form 2026-01-31.
	DOI, Date string
	Authors   []Author
	Licenses  []License
	Keywords  []string
}

// CheckSize returns an error for a description file that is too large to read.
func CheckSize(byteCount int64) error {
	if byteCount > MaxBytes {
		return fmt.Errorf("it has %d bytes, and the limit is %d", byteCount, MaxBytes)
	}
	return nil
}

// Parse reads the file called name, one of Names. With an error, it returns the fields that are valid.
func Parse(name string, data []byte) (parsed Description, err error) {
	defer func() { // Every server parses what any publisher saves, so a fault of a decoder must not end the process.
		if cause := recover(); cause != nil {
			parsed, err = Description{}, fmt.Errorf("the decoder has failed: %v", cause)
		}
	}()
	if err := CheckSize(int64(len(data))); err != nil {
		return parsed, err
	}
	text, err := io.ReadAll(textfile.NewReader(bytes.NewReader(data)))
	if err != nil || !utf8.Valid(text) {
		return parsed, errors.New("it is not UTF-8 or UTF-16 text; save it as UTF-8")
	}
	if name == CitationName {
		parsed, err = parseCitation(text)
	} else {
		parsed, err = parseDataCite(text)
	}
	if err := checkItemCount(len(parsed.Authors) + len(parsed.Licenses) + len(parsed.Keywords)); err != nil {
		return Description{}, err
	}
	if byteCount := parsed.measureText(); byteCount > MaxBytes {
		return Description{}, fmt.Errorf("its fields have %d bytes, and the limit is %d", byteCount, MaxBytes)
	}
	problems := parsed.normalize()
	if err == nil && len(problems) > 0 {
		err = errors.New(strings.Join(problems[:min(len(problems), maxProblemCount)], "; "))
	}
	if before, _, isFound := bytes.Cut(text, []byte("\u00a0")); isFound && err != nil { // It is invisible, and common in pasted text.
		err = fmt.Errorf("%w; line %d has a no-break space, which does not count as a space", err, 1+bytes.Count(before, []byte("\n")))
	}
	return parsed, err
}

// checkItemCount is also called before the items are decoded, since each then takes over 100 bytes.
func checkItemCount(itemCount int) error {
	if itemCount > maxItemCount {
		return fmt.Errorf("it has %d authors, licences and keywords, and the limit is %d", itemCount, maxItemCount)
	}
	return nil
}

const maxProblemCount = 5

// listFields returns the address of every text.
func (d *Description) listFields() []*string {
	fields := []*string{&d.Title, &d.Abstract, &d.Version, &d.Publisher, &d.DOI, &d.Date}
	for index := range d.Authors {
		author := &d.Authors[index]
		fields = append(fields, &author.Name, &author.GivenName, &author.FamilyName, &author.ORCID, &author.particle, &author.suffix)
	}
	for index := range d.Licenses {
		fields = append(fields, &d.Licenses[index].Name, &d.Licenses[index].Identifier, &d.Licenses[index].URL)
	}
	for index := range d.Keywords {
		fields = append(fields, &d.Keywords[index])
	}
	return fields
}

func (d *Description) measureText() (byteCount int) {
	for _, field := range d.listFields() {
		byteCount += len(*field)
	}
	return byteCount
}

// JoinText returns every field, each on one line.
func (d *Description) JoinText() string {
	var text strings.Builder
	for _, field := range d.listFields() {
		text.WriteString(*field + "\n")
	}
	return text.String()
}

var (
	doiPattern   = regexp.MustCompile(`(?i)^(?:(?:https?://)?(?:dx\.)?doi\.org/|doi: ?)?(10\.\d{4,}(?:\.\d+)*/\S+)$`)
	datePattern  = regexp.MustCompile(`^(\d{4}(?:-(?:0[1-9]|1[0-2])(?:-(?:0[1-9]|[12]\d|3[01]))?)?)(?:[T ]\d\d:.*)?$`)
	orcidPattern = regexp.MustCompile(`(?i)^(?:(?:https?://)?(?:www\.)?orcid\.org/)?((?:\d{4}-){3}\d{3}[\dX])/?$`)
)

// normalize puts each field on one line, removes the invalid ones, and returns what is wrong.
func (d *Description) normalize() (problems []string) {
	for index := range d.Authors {
		author := &d.Authors[index]
		author.FamilyName, author.particle, author.suffix = author.particle+" "+author.FamilyName+" "+author.suffix, "", ""
	}
	for _, field := range d.listFields() {
		*field = strings.Join(strings.Fields(strings.ToValidUTF8(*field, "\uFFFD")), " ")
	}
	extract := func(name, value string, pattern *regexp.Regexp, example string) string {
		match := pattern.FindStringSubmatch(value)
		if match != nil {
			return match[1]
		}
		if value != "" {
			problems = append(problems, fmt.Sprintf("%s=%.80q must be like %s", name, value, example))
		}
		return ""
	}
	d.Authors = slices.DeleteFunc(d.Authors, func(author Author) bool { return author.String() == "" })
	if d.Title == "" {
		problems = append(problems, "it has no title")
	}
	if len(d.Authors) == 0 {
		problems = append(problems, "it has no author with a name")
	}
	d.DOI, d.Date = extract("doi", d.DOI, doiPattern, "10.1234/abc"), extract("date", d.Date, datePattern, "2026-01-31")
	for index, author := range d.Authors {
		if d.Authors[index].ORCID = extract("orcid", author.ORCID, orcidPattern, "0000-0002-1825-0097"); d.Authors[index].ORCID != "" {
			d.Authors[index].ORCID = "https://orcid.org/" + strings.ToUpper(d.Authors[index].ORCID)
		}
	}
	for index, license := range d.Licenses {
		d.Licenses[index].Name = cmp.Or(license.Name, license.Identifier, license.URL)
		if parsed, err := url.Parse(license.URL); err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			d.Licenses[index].URL = ""
		}
	}
	d.Licenses = slices.DeleteFunc(d.Licenses, func(license License) bool { return license.Name == "" })
	d.Keywords = slices.DeleteFunc(d.Keywords, func(keyword string) bool { return keyword == "" })
	return problems
}

// Complete returns d with its empty fields taken from other.
func (d *Description) Complete(other Description) Description {
	return Description{
		Title: cmp.Or(d.Title, other.Title), Abstract: cmp.Or(d.Abstract, other.Abstract), Version: cmp.Or(d.Version, other.Version),
		Publisher: cmp.Or(d.Publisher, other.Publisher), DOI: cmp.Or(d.DOI, other.DOI), Date: cmp.Or(d.Date, other.Date),
		Authors: selectNonEmpty(d.Authors, other.Authors), Licenses: selectNonEmpty(d.Licenses, other.Licenses), Keywords: selectNonEmpty(d.Keywords, other.Keywords),
	}
}

func selectNonEmpty[T any](first, second []T) []T {
	if len(first) > 0 {
		return first
	}
	return second
}

// FormatDOIURL returns the URL that resolves the DOI, or "".
func (d *Description) FormatDOIURL() string {
	if d.DOI == "" {
		return ""
	}
	return "https://doi.org" + (&url.URL{Path: "/" + d.DOI}).EscapedPath()
}
