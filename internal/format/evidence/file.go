package evidence

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	fileFormat = "mirrormesh-evidence/1"
	// MaxFileBytes bounds an evidence file.
	MaxFileBytes = 2 * MaxEncodedBytes
)

// file is the JSON form. Archive, Server and Kind repeat what Evidence holds, for a person to read.
type file struct {
	Format   string            `json:"format"`
	Archive  signing.Hash      `json:"archive_id"`
	Server   signing.PublicKey `json:"server"`
	Kind     string            `json:"kind"`
	Evidence []byte            `json:"evidence"`
}

// EncodeFile returns the evidence file of e, which is JSON.
func EncodeFile(e Evidence) []byte {
	data, err := json.MarshalIndent(file{fileFormat, e.ArchiveID, e.Server(), e.Kind.String(), signing.Encode(e)}, "", "  ")
	if err != nil {
		panic(err)
	}
	return append(data, '\n')
}

// ParseFile parses an evidence file, with or without a byte order mark, and checks that its labels
// match its content. The caller then calls [Evidence.Verify]. The error wraps [ErrInvalid].
func ParseFile(data []byte) (Evidence, error) {
	if len(data) > MaxFileBytes {
		return Evidence{}, fmt.Errorf("%w: the file exceeds the limit of %d bytes", ErrInvalid, MaxFileBytes)
	}
	var parsed file
	if err := textfile.DecodeJSON(bytes.TrimPrefix(data, []byte("\ufeff")), &parsed, false); err != nil {
		return Evidence{}, fmt.Errorf("%w: parse the file as JSON: %w", ErrInvalid, err)
	}
	if parsed.Format != fileFormat {
		return Evidence{}, fmt.Errorf("%w: format=%.80q, expected %q", ErrInvalid, parsed.Format, fileFormat)
	}
	e, err := signing.Decode[Evidence](parsed.Evidence)
	if err != nil {
		return Evidence{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if parsed.Archive != e.ArchiveID || parsed.Server != e.Server() || parsed.Kind != e.Kind.String() {
		return Evidence{}, fmt.Errorf("%w: the file's labels differ from its content, which has archive_id=%s server=%s kind=%s",
			ErrInvalid, e.ArchiveID, e.Server(), e.Kind)
	}
	return e, nil
}
