package description

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
)

// maxCitedAuthorCount bounds the authors of a citation in text. BibTeX has all.
const maxCitedAuthorCount = 20

func (a Author) formatInverted() string {
	if a.FamilyName == "" || a.GivenName == "" {
		return a.String()
	}
	return a.FamilyName + ", " + a.GivenName
}

func (d *Description) getYear() string { return d.Date[:min(len(d.Date), 4)] }

// FormatCitation returns the citation that DataCite recommends. It ends with versionURL, which names the exact files.
func (d *Description) FormatCitation(versionURL string) string {
	var names []string
	for _, author := range d.Authors[:min(len(d.Authors), maxCitedAuthorCount)] {
		names = append(names, author.formatInverted())
	}
	if len(d.Authors) > maxCitedAuthorCount {
		names = append(names, "et al.")
	}
	parts := []string{strings.TrimSpace(fmt.Sprintf("%s (%s).", strings.Join(names, "; "), cmp.Or(d.getYear(), "n.d."))), d.Title}
	if d.Version != "" {
		parts = append(parts, "(Version "+d.Version+")")
	}
	parts = append(parts, "[Data set].", strings.TrimSuffix(d.Publisher, ".")+".")
	if d.DOI != "" {
		parts = append(parts, d.FormatDOIURL())
	}
	return strings.Join(append(parts, versionURL), " ")
}

var (
	texEscaper = strings.NewReplacer(`\`, `\textbackslash{}`, "{", `\textbraceleft{}`, "}", `\textbraceright{}`, "~", `\textasciitilde{}`, "^", `\textasciicircum{}`,
		"&", `\&`, "%", `\%`, "$", `\$`, "#", `\#`, "_", `\_`)
	// verbatimEscaper is for the fields that TeX does not interpret, whose braces must still balance.
	verbatimEscaper = strings.NewReplacer(`\`, "%5C", "{", "%7B", "}", "%7D")
	notKeyPattern   = regexp.MustCompile(`[^A-Za-z0-9]+`)
)

// FormatBibTeX returns an entry whose key is derived from name.
func (d *Description) FormatBibTeX(name, versionURL string) string {
	var names []string
	for _, author := range d.Authors {
		text := texEscaper.Replace(author.formatInverted())
		if author.IsOrganization || strings.Contains(text, " and ") || strings.Count(text, ",") > 1 { // BibTeX would split it.
			text = "{" + text + "}"
		}
		names = append(names, text)
	}
	entry := "@misc{" + cmp.Or(strings.Trim(notKeyPattern.ReplaceAllString(name, "-"), "-"), "dataset")
	for _, field := range [][2]string{
		{"author", strings.Join(names, " and ")}, {"title", "{" + texEscaper.Replace(d.Title) + "}"}, {"year", d.getYear()}, {"version", texEscaper.Replace(d.Version)},
		{"publisher", texEscaper.Replace(d.Publisher)}, {"doi", verbatimEscaper.Replace(d.DOI)}, {"url", verbatimEscaper.Replace(versionURL)},
	} {
		if field[1] != "" {
			entry += fmt.Sprintf(",\n  %s = {%s}", field[0], field[1])
		}
	}
	return entry + "\n}"
}
