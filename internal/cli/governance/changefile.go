// Package governance holds the administrator's side of a membership change: the file that
// collects signatures offline, and the description that each signer reads first.
//
// Invariant: a description is derived from the signed fields alone, so a signer sees what it signs.
package governance

import (
	"encoding/json"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	format       = "mirrormesh-change/1"
	maxFileBytes = 8 << 20
)

// ChangeFile is a membership change with the signatures collected so far.
type ChangeFile struct {
	Format    string       `json:"format"`
	ArchiveID signing.Hash `json:"archive_id"`
	membership.SignedChange
}

// NewChangeFile returns an unsigned change file.
func NewChangeFile(archiveID signing.Hash, change membership.Change) ChangeFile {
	return ChangeFile{Format: format, ArchiveID: archiveID, SignedChange: membership.SignedChange{Change: change}}
}

// LoadChangeFile reads a change file and verifies the signatures that it has.
func LoadChangeFile(path string) (ChangeFile, error) {
	var file ChangeFile
	if err := textfile.ReadJSON(path, maxFileBytes, format, &file); err != nil {
		return ChangeFile{}, fmt.Errorf("load change file: %w", err)
	}
	if err := file.Validate(file.ArchiveID); err != nil {
		return ChangeFile{}, fmt.Errorf("load change file %s: %w", path, err)
	}
	return file, nil
}

// Save atomically writes f to path.
func (f ChangeFile) Save(path string) error {
	return durable.WriteOutput(path, f.Encode())
}

// Encode returns the contents of the file.
func (f ChangeFile) Encode() []byte { return textfile.EncodeJSON(f) }

// ConvertChange returns the change as the library's type, which has the same JSON form.
func (f ChangeFile) ConvertChange() (change client.MembershipChange) {
	data, err := json.Marshal(f.SignedChange)
	if err == nil {
		err = json.Unmarshal(data, &change)
	}
	if err != nil {
		panic(err)
	}
	return change
}
