package governance

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func encodeSignedRemoval() []byte {
	file := NewChangeFile(signing.Hash{1}, membership.Change{Kind: membership.RemoveOperator, Operator: "Leaving Institute", LastValidEpoch: 9})
	file.SignedChange = file.Endorse(file.ArchiveID, membershiptest.DeriveKey("admin"))
	return textfile.EncodeJSON(file)
}

func loadBytes(t *testing.T, data []byte) (ChangeFile, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "change.json")
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return LoadChangeFile(path)
}

func TestAChangeFileSurvivesMailButNotAnEdit(t *testing.T) {
	original := encodeSignedRemoval()
	file, err := loadBytes(t, append([]byte("\ufeff"), bytes.ReplaceAll(original, []byte("\n"), []byte("\r\n"))...))
	if err != nil || !bytes.Equal(textfile.EncodeJSON(file), original) {
		t.Errorf("with a byte order mark and CRLF: file = %+v, %v", file, err)
	}
	if _, err := loadBytes(t, bytes.Replace(original, []byte("Leaving"), []byte("Staying"), 1)); err == nil || !strings.Contains(err.Error(), "signature") {
		t.Errorf("after an edit: error = %v, expected an invalid signature", err)
	}
}

func FuzzAnAcceptedChangeHasADescription(f *testing.F) {
	f.Add(encodeSignedRemoval())
	f.Add([]byte(`{"format": "mirrormesh-change/1", "change": {"kind": "admit-operator"}}`))
	f.Add([]byte(`{"format": "mirrormesh-change/1", "change": {"kind": "remove-operator", "operator": "a\nb"}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := loadBytes(t, data); err == nil {
			if lines := Describe(file.Change); len(lines) == 0 || strings.ContainsAny(strings.Join(lines, ""), "\r\n\x1b") {
				t.Errorf("description = %q, expected lines without control characters", lines)
			}
		}
	})
}
