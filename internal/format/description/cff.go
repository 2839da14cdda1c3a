package description

import (
	"cmp"
	"errors"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// citationFile has the fields of the Citation File Format 1.2 that a page shows.
type citationFile struct {
	Title, Abstract, Version, DOI string
	Date                          string `yaml:"date-released"`
	License, Keywords             yamlList
	LicenseURL                    string `yaml:"license-url"`
	Identifiers                   []struct{ Type, Value string }
	Authors                       []struct {
		Name, Alias, ORCID string
		GivenNames         string `yaml:"given-names"`
		Particle           string `yaml:"name-particle"`
		FamilyNames        string `yaml:"family-names"`
		Suffix             string `yaml:"name-suffix"`
	}
}

const maxSPDXBytes = 64

var spdxPattern = regexp.MustCompile(`^[A-Za-z0-9.+-]+$`)

// yamlList is a list of strings, or one.
type yamlList []string

func (l *yamlList) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*l = yamlList{node.Value}
		return nil
	}
	return node.Decode((*[]string)(l))
}

// yamlTypePattern matches the library's message for a value of another type, which names Go types.
var yamlTypePattern = regexp.MustCompile(`(?s)cannot unmarshal .* into (\[\]|string$)?.*`)

var expectedYAMLTypes = map[string]string{"[]": `a list whose items start with "- "`, "string": `text; put it in quotation marks`, "": `lines of the form "key: value"`}

func parseCitation(text []byte) (Description, error) {
	var file citationFile
	err := yaml.Unmarshal(text, &file)
	if typeError, ok := errors.AsType[*yaml.TypeError](err); ok {
		var problems []string
		for _, problem := range typeError.Errors[:min(len(typeError.Errors), maxProblemCount)] {
			if match := yamlTypePattern.FindStringSubmatch(problem); match != nil {
				problem = strings.TrimSuffix(problem, match[0]) + "expected " + expectedYAMLTypes[match[1]]
			}
			problems = append(problems, problem)
		}
		err = errors.New(strings.Join(problems, "; "))
	}
	parsed := Description{Title: file.Title, Abstract: file.Abstract, Version: file.Version, DOI: file.DOI, Date: file.Date, Keywords: file.Keywords}
	for _, identifier := range file.Identifiers {
		if strings.EqualFold(identifier.Type, "doi") {
			parsed.DOI = cmp.Or(parsed.DOI, identifier.Value)
		}
	}
	for _, author := range file.Authors {
		parsed.Authors = append(parsed.Authors, Author{
			Name: cmp.Or(author.Name, author.Alias), IsOrganization: author.Name != "" && author.ORCID == "" && author.FamilyNames == "", ORCID: author.ORCID,
			GivenName: author.GivenNames, FamilyName: author.FamilyNames, particle: author.Particle, suffix: author.Suffix,
		})
	}
	for _, name := range file.License {
		license := License{Name: name, URL: file.LicenseURL}
		if license.URL == "" && len(name) <= maxSPDXBytes && spdxPattern.MatchString(name) {
			license.URL = "https://spdx.org/licenses/" + name
		}
		parsed.Licenses = append(parsed.Licenses, license)
	}
	if len(parsed.Licenses) == 0 {
		parsed.Licenses = []License{{URL: file.LicenseURL}}
	}
	return parsed, err
}
