package datasets

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
)

// maxAbstractLength is the most characters that Google's data set search accepts.
const maxAbstractLength = 5000

// newNode returns a JSON-LD node without its empty properties.
func newNode(nodeType string, properties map[string]any) map[string]any {
	maps.DeleteFunc(properties, func(_ string, value any) bool { return reflect.ValueOf(value).IsZero() })
	properties["@type"] = nodeType
	return properties
}

// buildLinkedData returns the schema.org Dataset.
func (d *dataSetPage) buildLinkedData(archiveName, baseURL string) map[string]any {
	var creators, licenses, downloads []any
	for _, author := range d.Authors {
		nodeType := "Person"
		if author.IsOrganization {
			nodeType = "Organization"
		}
		creators = append(creators, newNode(nodeType, map[string]any{"name": author.String(), "givenName": author.GivenName, "familyName": author.FamilyName, "sameAs": author.ORCID}))
	}
	for _, license := range d.Licenses {
		if license.URL != "" {
			licenses = append(licenses, license.URL)
		} else {
			licenses = append(licenses, newNode("CreativeWork", map[string]any{"name": license.Name}))
		}
	}
	if d.ZIPURL != "" {
		downloads = append(downloads, newNode("DataDownload", map[string]any{"contentUrl": d.ZIPURL, "encodingFormat": "application/zip", "contentSize": fmt.Sprintf("%d B", d.ByteCount)}))
	}
	abstract := cmp.Or(d.Abstract, fmt.Sprintf("%s, a data set of %d files and %d bytes in the archive %s.", d.Title, d.FileCount, d.ByteCount, archiveName))
	node := newNode("Dataset", map[string]any{
		"@context": "https://schema.org", "@id": d.SelectCanonicalURL(), "url": d.SelectCanonicalURL(), "identifier": d.FormatDOIURL(),
		"name": d.Title, "description": fmt.Sprintf("%.*s", maxAbstractLength, abstract), "version": d.Version, "datePublished": d.Date, "keywords": d.Keywords,
		"creator": creators, "license": licenses, "distribution": downloads, "isAccessibleForFree": true,
		"publisher":             newNode("Organization", map[string]any{"name": d.Publisher}),
		"includedInDataCatalog": newNode("DataCatalog", map[string]any{"name": archiveName, "url": baseURL + "/datasets"}),
	})
	if len(licenses) == 1 { // Some harvesters accept no list here.
		node["license"] = licenses[0]
	}
	return node
}
