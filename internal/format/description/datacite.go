package description

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// dataCiteFile has the fields of DataCite's JSON that a page shows, in the spellings of its REST API and of its older schemas.
type dataCiteFile struct {
	Data *struct{ Attributes dataCiteFile }

	DOI                                 string
	Identifier                          jsonList[dataCiteIdentifier]
	Identifiers                         []dataCiteIdentifier
	Version, Publisher, PublicationYear jsonText
	Titles                              []struct{ Title, TitleType string }
	Descriptions                        []struct{ Description, DescriptionType string }
	Dates                               []struct {
		Date     jsonText
		DateType string
	}
	Subjects   []jsonText
	RightsList []struct{ Rights, RightsURI, RightsIdentifier string }
	Creators   []struct {
		Name, CreatorName, GivenName, FamilyName, NameType string
		NameIdentifier, NameIdentifiers                    jsonList[jsonText]
	}
}

// lineBreakPattern matches the only markup that the schema allows in a description.
var lineBreakPattern = regexp.MustCompile(`(?i)<br\s*/?>`)

type dataCiteIdentifier struct{ Identifier, IdentifierType string }

func (i *dataCiteIdentifier) UnmarshalJSON(data []byte) error {
	var fields struct{ Identifier, IdentifierType string }
	_ = json.Unmarshal(data, &fields) // Another form is not a DOI.
	*i = fields
	return nil
}

// jsonText is a string, a number, or an object that has the text beside its attributes.
type jsonText string

func (t *jsonText) UnmarshalJSON(data []byte) error {
	var fields struct{ Name, Subject, NameIdentifier string }
	var number json.Number
	if json.Unmarshal(data, (*string)(t)) != nil {
		_, _ = json.Unmarshal(data, &number), json.Unmarshal(data, &fields) // At most one of the forms applies.
		*t = jsonText(cmp.Or(number.String(), fields.Name, fields.Subject, fields.NameIdentifier))
	}
	return nil
}

// jsonList is an array, or one element.
type jsonList[T any] []T

func (l *jsonList[T]) UnmarshalJSON(data []byte) error {
	if data[0] != '[' {
		data = fmt.Appendf(nil, "[%s]", data)
	}
	return json.Unmarshal(data, (*[]T)(l))
}

func describeJSONError(text []byte, err error) error {
	findLine := func(offset int64) int { return 1 + bytes.Count(text[:min(offset, int64(len(text)))], []byte("\n")) }
	if syntaxError, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", findLine(syntaxError.Offset), err)
	}
	if typeError, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("line %d: the DataCite schema allows no %s in %s", findLine(typeError.Offset), typeError.Value, cmp.Or(strings.ToLower(typeError.Field), "the document"))
	}
	return err
}

// dataCiteLists counts the items of a dataCiteFile, and takes no memory for them.
type dataCiteLists struct {
	Data                           *struct{ Attributes dataCiteLists }
	Creators, Subjects, RightsList []skippedValue
}

type skippedValue struct{}

func (*skippedValue) UnmarshalJSON([]byte) error { return nil }

func (l *dataCiteLists) countItems() int {
	count := len(l.Creators) + len(l.Subjects) + len(l.RightsList)
	if l.Data != nil {
		count = max(count, l.Data.Attributes.countItems())
	}
	return count
}

func parseDataCite(text []byte) (Description, error) {
	var lists dataCiteLists
	_ = json.Unmarshal(text, &lists) // The next Unmarshal reports the same error.
	if err := checkItemCount(lists.countItems()); err != nil {
		return Description{}, err
	}
	var file dataCiteFile
	err := describeJSONError(text, json.Unmarshal(text, &file))
	if file.Data != nil {
		file = file.Data.Attributes
	}
	parsed := Description{DOI: file.DOI, Version: string(file.Version), Publisher: string(file.Publisher), Date: string(file.PublicationYear)}
	for _, identifier := range append(file.Identifier, file.Identifiers...) {
		if strings.EqualFold(identifier.IdentifierType, "DOI") {
			parsed.DOI = cmp.Or(parsed.DOI, identifier.Identifier)
		}
	}
	var otherTitle, otherDescription string
	for _, title := range file.Titles {
		if otherTitle = cmp.Or(otherTitle, title.Title); title.TitleType == "" {
			parsed.Title = cmp.Or(parsed.Title, title.Title)
		}
	}
	for _, description := range file.Descriptions {
		if otherDescription = cmp.Or(otherDescription, description.Description); strings.EqualFold(description.DescriptionType, "Abstract") {
			parsed.Abstract = cmp.Or(parsed.Abstract, description.Description)
		}
	}
	parsed.Title, parsed.Abstract = cmp.Or(parsed.Title, otherTitle), lineBreakPattern.ReplaceAllString(cmp.Or(parsed.Abstract, otherDescription), " ")
	for _, date := range file.Dates {
		if issued := string(date.Date); strings.EqualFold(date.DateType, "Issued") && strings.HasPrefix(issued, parsed.Date) && datePattern.MatchString(issued) {
			parsed.Date = issued
		}
	}
	for _, subject := range file.Subjects {
		parsed.Keywords = append(parsed.Keywords, string(subject))
	}
	for _, rights := range file.RightsList {
		parsed.Licenses = append(parsed.Licenses, License{Name: rights.Rights, Identifier: rights.RightsIdentifier, URL: rights.RightsURI})
	}
	for _, creator := range file.Creators {
		author := Author{Name: cmp.Or(creator.Name, creator.CreatorName), IsOrganization: strings.EqualFold(creator.NameType, "Organizational")}
		if author.Name == "" || (creator.GivenName != "" && creator.FamilyName != "") {
			author.GivenName, author.FamilyName = creator.GivenName, creator.FamilyName
		}
		for _, identifier := range append(creator.NameIdentifier, creator.NameIdentifiers...) {
			if orcidPattern.MatchString(string(identifier)) {
				author.ORCID = string(identifier)
			}
		}
		parsed.Authors = append(parsed.Authors, author)
	}
	return parsed, err
}
