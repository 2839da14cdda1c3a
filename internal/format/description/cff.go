package description

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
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

const maxKeyCount = 100

// checkKeys refuses the mappings for which the decoder would need quadratic time or memory.
func checkKeys(node *yaml.Node) error {
	if node.Kind == yaml.MappingNode {
		if len(node.Content) > 2*maxKeyCount {
			return fmt.Errorf("line %d: the mapping has %d keys, and the limit is %d", node.Line, len(node.Content)/2, maxKeyCount)
		}
		lines := map[string]int{}
		for pair := range slices.Chunk(node.Content, 2) {
			if line, isRepeated := lines[pair[0].Value]; isRepeated {
				return fmt.Errorf("line %d: key=%.80q is also on line %d", pair[0].Line, pair[0].Value, line)
			}
			lines[pair[0].Value] = pair[0].Line
		}
	}
	for _, child := range node.Content {
		if err := checkKeys(child); err != nil {
			return err
		}
	}
	return nil
}

// countItems returns the length of a sequence, and 0 for any other node.
func countItems(node *yaml.Node) int {
	if node = cmp.Or(node.Alias, node); node.Kind != yaml.SequenceNode {
		return 0
	}
	return len(node.Content)
}

func parseCitation(text []byte) (Description, error) {
	var file citationFile
	var root yaml.Node
	err := yaml.Unmarshal(text, &root)
	if err == nil {
		err = checkKeys(&root)
	}
	if err == nil {
		var lists struct{ Authors, License, Keywords, Identifiers yaml.Node }
		_ = root.Decode(&lists) // The next Decode reports the same error.
		if err := checkItemCount(countItems(&lists.Authors) + countItems(&lists.License) + countItems(&lists.Keywords)); err != nil {
			return Description{}, err
		}
		if count := countItems(&lists.Identifiers); count > maxItemCount {
			return Description{}, fmt.Errorf("it has %d identifiers, and the limit is %d", count, maxItemCount)
		}
		err = root.Decode(&file)
	}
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
			Name: cmp.Or(author.Name, author.Alias), IsOrganization: author.Name != "" && author.FamilyNames == "", ORCID: author.ORCID,
			GivenName: author.GivenNames, FamilyName: author.FamilyNames, particle: author.Particle, suffix: author.Suffix,
		})
	}
	for _, name := range file.License {
		license := License{Name: name, URL: file.LicenseURL}
		if (license.URL == "" || len(file.License) > 1) && len(name) <= maxSPDXBytes && spdxPattern.MatchString(name) {
			license.URL = "https://spdx.org/licenses/" + name
		}
		parsed.Licenses = append(parsed.Licenses, license)
	}
	if len(parsed.Licenses) == 0 {
		parsed.Licenses = []License{{URL: file.LicenseURL}}
	}
	return parsed, err
}
