package description

import (
	"strings"
	"testing"
)

func TestAbstractHasNoLineBreakTagAndBibTeXSplitsNoInstitution(t *testing.T) {
	parsed, err := Parse("datacite.json", []byte(`{"titles": [{"title": "T"}], "creators": [{"name": "Soil Group, Example University, Norway"}, {"name": "Doe, Jane"}],
		"descriptions": [{"description": "One.<br>Two.<BR />pH <7"}]}`))
	if entry := parsed.FormatBibTeX("d", "u"); err != nil || parsed.Abstract != "One. Two. pH <7" || !strings.Contains(entry, "{{Soil Group, Example University, Norway} and Doe, Jane}") {
		t.Errorf("abstract=%q entry=%s error=%v", parsed.Abstract, entry, err)
	}
}

func TestCitationFileHasEntitiesWithAnORCIDAndALinkForEachLicense(t *testing.T) {
	parsed, err := Parse(CitationName, []byte("title: T\nlicense: [MIT, CC0-1.0]\nlicense-url: https://example.org/l\nauthors: [{name: Group, orcid: 'https://orcid.org/0000-0002-1825-0097'}]"))
	if err != nil || !parsed.Authors[0].IsOrganization || parsed.Licenses[0].URL == parsed.Licenses[1].URL {
		t.Errorf("parsed=%+v error=%v", parsed, err)
	}
}
