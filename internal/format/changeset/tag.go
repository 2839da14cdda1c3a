package changeset

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const tagRowPrefix = "t"

var tagNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._+-]{0,99}$`)

// Tag is an immutable name for a directory in one epoch.
type Tag struct {
	// Directory is "" for the root.
	Directory string `cbor:"1,keyasint,omitempty"`
	Name      string `cbor:"2,keyasint"`
	// Epoch is 0 in a publication that names the epoch which certifies it.
	Epoch uint64 `cbor:"3,keyasint,omitempty"`
}

// tagValue is the value of a tag's row.
type tagValue struct {
	Epoch           uint64 `cbor:"1,keyasint"`
	PublisherNumber uint16 `cbor:"2,keyasint"`
}

// Validate checks t without reference to any state.
func (t Tag) Validate() error {
	if !tagNamePattern.MatchString(t.Name) {
		return fmt.Errorf("tag name %.120q must have 1 to 100 letters, digits or any of . _ + -, and start with a letter or digit", t.Name)
	}
	if t.Directory == "" {
		return nil
	}
	return manifest.ValidatePath(t.Directory)
}

// FormatTagPrefix returns what the name of a tag of directory follows in the key of its row.
func FormatTagPrefix(directory string) string { return tagRowPrefix + directory + "\x00" }

// FormatTagPrefixBelow returns the prefix of the rows of all tags below directory. For the root, those include its own.
func FormatTagPrefixBelow(directory string) string {
	return tagRowPrefix + manifest.FormatPrefix(directory)
}

// ParseTag decodes a row whose key starts with a result of [FormatTagPrefix].
func ParseTag(row manifest.Row) (_ Tag, publisherNumber uint16, _ error) {
	directory, name, _ := strings.Cut(strings.TrimPrefix(row.Key, tagRowPrefix), "\x00")
	value, err := signing.Decode[tagValue](row.Value)
	return Tag{directory, name, value.Epoch}, value.PublisherNumber, err
}

// FindTag returns the tag name of path, or of the nearest directory above it that has one, and the epoch that created it.
// That epoch is 0 if there is none. The voters refuse a nearer tag, so a tag that is found is final.
// getRow returns the zero Row for an absent key.
func FindTag(path, name string, getRow func(key string) (manifest.Row, error)) (_ Tag, createdEpoch uint64, _ error) {
	for ; ; path = path[:max(strings.LastIndexByte(path, '/'), 0)] {
		row, err := getRow(FormatTagPrefix(path) + name)
		if err == nil && row.Epoch != 0 {
			tag, _, err := ParseTag(row)
			return tag, row.Epoch, err
		}
		if err != nil || path == "" {
			return Tag{}, 0, err
		}
	}
}

// FindStoredTag is [FindTag] in table.
func FindStoredTag(table manifest.Table, path, name string) (_ Tag, createdEpoch uint64, _ error) {
	return FindTag(path, name, func(key string) (manifest.Row, error) {
		row, _, err := table.Get(key)
		return row, err
	})
}

// ListTags returns the tags of every directory that table has gained after afterEpoch.
func ListTags(table manifest.Table, afterEpoch uint64) (tags []Tag, parseErr error) {
	err := table.ScanChanged(tagRowPrefix, "", afterEpoch, func(row manifest.Row) bool {
		var tag Tag
		tag, _, parseErr = ParseTag(row)
		tags = append(tags, tag)
		return parseErr == nil
	})
	return tags, cmp.Or(err, parseErr)
}

// checkTag judges the tag, if any, of publication, which signer has signed.
func (s State) checkTag(signer signing.PublicKey, publication Publication) error {
	tag := publication.Tag
	if tag == nil {
		return nil
	}
	if publication.Stage != nil && publication.Stage.Action != StageCommit {
		return newRejection(CodeInvalid, "", "only the commit of a stage may have a tag")
	}
	if err := tag.Validate(); err != nil {
		return newRejection(CodeInvalid, "", "%v", err)
	}
	publisher, _, _ := s.Members.FindPublisher(signer)
	if err := publisher.CheckPath(tag.Directory); err != nil {
		return newRejection(CodeUnauthorized, tag.Directory, "%v", err)
	}
	if tag.Epoch > s.Header.Epoch || s.Members.BaseEpochs.IsSkipped(tag.Epoch, s.Header.Epoch) {
		return newRejection(CodeInvalid, tag.Directory, "the tag's epoch=%d is not certified", tag.Epoch)
	}
	existing, createdEpoch, err := FindStoredTag(s.Table, tag.Directory, tag.Name)
	if createdEpoch != 0 {
		return newRejection(CodeStale, tag.Directory, "directory=%q has the tag %q since epoch=%d, and a tag never changes", existing.Directory, tag.Name, createdEpoch)
	}
	return err
}

// listPermanentRows returns the rows of the tag and the merged headers of publication, which signer has signed. It judges nothing.
func (s State) listPermanentRows(signer signing.PublicKey, publication Publication) (rows []manifest.Row) {
	if tag := publication.Tag; tag != nil {
		value := tagValue{cmp.Or(tag.Epoch, s.nextEpoch()), s.getPublisherNumber(signer)}
		rows = append(rows, manifest.Row{Key: FormatTagPrefix(tag.Directory) + tag.Name, Epoch: s.nextEpoch(), Value: signing.Encode(value)})
	}
	for _, hash := range publication.MergedHashes {
		rows = append(rows, manifest.Row{Key: formatMergedHashKey(hash), Epoch: s.nextEpoch(), Value: []byte{}})
	}
	return rows
}
