package objectstore

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

// FormatObjectPath returns the file in which the store in directory keeps the object id.
func FormatObjectPath(directory string, id content.ID) string {
	return (&Store{directory: directory}).formatPath(objectsName, id)
}
