package description

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
)

const citationSample = `cff-version: 1.2.0
title: >
  Sea ice
  thickness
abstract: Weekly grids.
version: 1.10
date-released: 2026-03-01
identifiers:
  - {type: doi, value: "https://doi.org/10.5555/ice_1"}
license: CC-BY-4.0
keywords: [arctic, 2026]
authors:
  - given-names: Zoë
    name-particle: van
    family-names: Dijk
    orcid: https://orcid.org/0000-0002-1825-0097
  - name: Polar & Marine Institute
`

const dataCiteSample = `{
  "identifiers": [{"identifier": "10.5555/ice_1", "identifierType": "DOI"}],
  "titles": [{"title": "Meereis", "titleType": "TranslatedTitle"}, {"title": "Sea ice thickness"}],
  "descriptions": [{"description": "Weekly grids.", "descriptionType": "Abstract"}],
  "version": 1.10, "publicationYear": 2026, "dates": [{"date": "2026-03-01", "dateType": "Issued"}],
  "rightsList": [{"rights": "CC-BY-4.0", "rightsUri": "https://spdx.org/licenses/CC-BY-4.0"}],
  "subjects": [{"subject": "arctic"}, "2026"],
  "creators": [
    {"givenName": "Zoë", "familyName": "van Dijk", "nameIdentifiers": [{"nameIdentifier": "0000-0002-1825-0097"}]},
    {"name": "Polar & Marine Institute", "nameType": "Organizational"}
  ]
}`

var expectedSample = Description{
	Title: "Sea ice thickness", Abstract: "Weekly grids.", Version: "1.10", DOI: "10.5555/ice_1", Date: "2026-03-01", Keywords: []string{"arctic", "2026"},
	Licenses: []License{{Name: "CC-BY-4.0", URL: "https://spdx.org/licenses/CC-BY-4.0"}},
	Authors:  []Author{{GivenName: "Zoë", FamilyName: "van Dijk", ORCID: "https://orcid.org/0000-0002-1825-0097"}, {Name: "Polar & Marine Institute", IsOrganization: true}},
}

func TestEveryFormOfADescriptionGivesTheSameFields(t *testing.T) {
	for _, sample := range [][2]string{{CitationName, citationSample}, {DataCiteName, dataCiteSample}, {DataCiteName, `{"data": {"attributes": ` + dataCiteSample + "}}"}} {
		utf16Text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sample[1])
		for _, text := range []string{sample[1], "\uFEFF" + strings.ReplaceAll(sample[1], "\n", "\r\n"), utf16Text} {
			if actual, err := Parse(sample[0], []byte(text)); err != nil || !reflect.DeepEqual(actual, expectedSample) {
				t.Errorf("Parse(%.40q) = %+v, %v, expected %+v", text, actual, err, expectedSample)
			}
		}
	}
}

func TestDataCiteTypesMatchInAnyLetterCase(t *testing.T) {
	text := strings.NewReplacer(`"Issued"`, `"issued"`, `"Organizational"`, `"organizational"`, `"Abstract"`, `"ABSTRACT"`,
		`"descriptions": [`, `"descriptions": [{"description": "Radar.", "descriptionType": "Methods"}, `).Replace(dataCiteSample)
	if actual, err := Parse(DataCiteName, []byte(text)); err != nil || !reflect.DeepEqual(actual, expectedSample) {
		t.Errorf("Parse = %+v, %v, expected %+v", actual, err, expectedSample)
	}
}

func TestMalformedDescriptionNamesTheCauseAndKeepsValidFields(t *testing.T) {
	const valid = "title: T\nauthors: [{name: A}]\n"
	for _, c := range []struct{ name, text, expectedError, expectedTitle string }{
		{CitationName, "title: T\nabstract: a: b\n", "line 2: mapping values", ""},
		{CitationName, "title: T\nauthors: Jane Doe\n", `line 2: expected a list whose items start with "- "`, "T"},
		{CitationName, "title: [T]\n", "line 1: expected text", ""},
		{CitationName, "title: T\nauthors: [Jane Doe]\n", `line 2: expected lines of the form "key: value"`, "T"},
		{CitationName, valid + "title: U\n", `line 3: key="title" is also on line 1`, ""},
		{CitationName, strings.Repeat("a: 1\n", 200_000), "200000 keys, and the limit is 100", ""},
		{CitationName, valid + "doi:\u00a010.5555/a\n", "line 3 has a no-break space", ""},
		{CitationName, "", "it has no title; it has no author", ""},
		{CitationName, valid + "doi: pending\n", `doi="pending" must be like`, "T"},
		{CitationName, valid + "date-released: 01/02/2026\n", `date="01/02/2026" must be like`, "T"},
		{CitationName, "title: caf\xe9\n", "not UTF-8", ""},
		{CitationName, valid + strings.Repeat("#", MaxBytes), "the limit is 1048576", ""},
		{CitationName, "title: &a " + strings.Repeat("x", 100_000) + "\nauthors: [" + strings.Repeat("{name-suffix: *a},", 50) + "]", "its fields have", ""},
		{DataCiteName, "{\n\"titles\": [],\n}", "line 3: invalid character", ""},
		{DataCiteName, "{\"titles\": [{\"title\": \"T\"}],\n\"creators\": \"A\"}", "line 2: the DataCite schema allows no string in creators", "T"},
		{DataCiteName, "[]", "no array in the document", ""},
	} {
		actual, err := Parse(c.name, []byte(c.text))
		if err == nil || !strings.Contains(err.Error(), c.expectedError) || actual.Title != c.expectedTitle {
			t.Errorf("Parse(%.60q) = title %q, %v, expected %q and %q", c.text, actual.Title, err, c.expectedTitle, c.expectedError)
		}
	}
}

func TestCitationsNameTheVersion(t *testing.T) {
	described := expectedSample.Complete(Description{Title: "Other", Publisher: "Archive"})
	const expectedText = "van Dijk, Zoë; Polar & Marine Institute (2026). Sea ice thickness (Version 1.10) [Data set]. Archive. https://doi.org/10.5555/ice_1 URL"
	if actual := described.FormatCitation("URL"); actual != expectedText {
		t.Errorf("citation = %q, expected %q", actual, expectedText)
	}
	described.Title = `50% }\input`
	const expectedEntry = `@misc{polar-ice,
  author = {van Dijk, Zoë and {Polar \& Marine Institute}},
  title = {{50\% \textbraceright{}\textbackslash{}input}},
  year = {2026},
  version = {1.10},
  publisher = {Archive},
  doi = {10.5555/ice_1},
  url = {URL}
}`
	if actual := described.FormatBibTeX("polar/ice", "URL"); actual != expectedEntry {
		t.Errorf("entry = %s, expected %s", actual, expectedEntry)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(citationSample)
	f.Add(dataCiteSample)
	f.Add("title: !!binary /w==\nlicense-url: javascript:alert(1)")
	f.Fuzz(func(t *testing.T, text string) {
		for _, name := range Names {
			parsed, _ := Parse(name, []byte(text))
			if !utf8.ValidString(parsed.JoinText()) || (len(parsed.Licenses) > 0 && parsed.Licenses[0].URL != "" && !strings.HasPrefix(strings.ToLower(parsed.Licenses[0].URL), "http")) {
				t.Errorf("name=%s: %+v has invalid UTF-8 or a URL that is not HTTP", name, parsed)
			}
		}
	})
}

func TestTooManyItemsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	const itemCount = 100_000
	for name, text := range map[string]string{
		CitationName: "authors: [" + strings.Repeat("0,", itemCount) + "0]",
		DataCiteName: `{"data":{"attributes":{"creators":[` + strings.Repeat("{},", itemCount) + "{}]}}}",
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Parse(name, []byte(text))
		runtime.ReadMemStats(&after)
		// The YAML tree alone takes about 200 bytes for each item.
		if actual := (after.TotalAlloc - before.TotalAlloc) / itemCount; err == nil || !strings.Contains(err.Error(), "the limit is 20000") || actual > 400 {
			t.Errorf("Parse(%s) allocated %d bytes for each item and returned %.200v, expected at most 400 and the limit", name, actual, err)
		}
	}
}
