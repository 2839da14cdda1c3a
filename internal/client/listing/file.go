package listing

import (
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

// NewSequence returns the values that produce yields, followed by its error if there is one.
func NewSequence[T any](produce func(yield func(T) bool) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		isOpen := true
		err := produce(func(value T) bool {
			isOpen = isOpen && yield(value, nil)
			return isOpen
		})
		if err != nil && isOpen {
			var zero T
			yield(zero, err)
		}
	}
}

// ParseDirectory removes one trailing slash. "" and "/" name the root.
func ParseDirectory(directory string) (string, error) {
	directory = strings.TrimSuffix(directory, "/")
	if directory == "" {
		return "", nil
	}
	if err := manifest.ValidatePath(directory); err != nil {
		return "", fmt.Errorf("%w: %w", model.ErrInvalidArgument, err)
	}
	return directory, nil
}

// NewFile converts entry.
func NewFile(entry manifest.Entry) model.File {
	var addedTime time.Time
	if entry.AddedUnix != 0 {
		addedTime = convertModifiedTime(entry.AddedUnix)
	}
	return model.File{
		Path: entry.Path, Size: entry.Object.Size, BLAKE3: entry.Object.ID, SHA256: entry.Object.SHA256,
		Modified: convertModifiedTime(entry.ModifiedUnix), AddedEpoch: entry.AddedEpoch, SupersededEpoch: entry.SupersededEpoch,
		RetiredEpoch: entry.RetiredEpoch, PurgedEpoch: entry.PurgedEpoch, Reason: entry.Reason, AddedTime: addedTime,
	}
}

// MaxModifiedYear is the last year that RFC 3339, and so JSON output, can represent.
const MaxModifiedYear = 9999

// convertModifiedTime clamps to the years that JSON can represent, since a manifest may hold any value.
func convertModifiedTime(unixSeconds int64) time.Time {
	first := time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
	return time.Unix(min(max(unixSeconds, first.Unix()), first.AddDate(MaxModifiedYear+1, 0, 0).Unix()-1), 0).UTC()
}

// GetObject returns the content of f.
func GetObject(f model.File) content.Object {
	return content.Object{ID: f.BLAKE3, SHA256: f.SHA256, Size: f.Size}
}

// GetKey returns the key of f in the manifest.
func GetKey(f model.File) manifest.Key { return manifest.Key{Path: f.Path, AddedEpoch: f.AddedEpoch} }
