package trustfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var archive = membershiptest.New(4, 4)

func buildFile() File {
	header := certificate.GenesisHeader(archive.Genesis)
	header.Epoch = 7
	latest := certificatetest.Certify(archive, certificate.GenesisCheckpoint(archive.Genesis).VoterKeys, header)
	return File{Genesis: archive.Genesis, Chain: certificate.Chain{Latest: latest}, ServerURLs: []string{"https://mirror.example/a/"}}
}

func loadText(t *testing.T, text string) (File, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "archive.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Load(path)
}

func TestLoadVerifiesAFileSavedOnWindows(t *testing.T) {
	actual, err := loadText(t, "\ufeff"+strings.ReplaceAll(string(buildFile().Encode()), "\n", "\r\n"))
	if err != nil || actual.ArchiveID != archive.ID || actual.Checkpoint.Header.Epoch != 7 || actual.ServerURLs[0] != "https://mirror.example/a" {
		t.Errorf("Load = %+v, %v", actual, err)
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	forged := buildFile()
	forged.Chain.Latest.Header.Epoch++
	text := string(buildFile().Encode())
	for expected, input := range map[string]string{
		"invalid certificate":        string(forged.Encode()),
		"does not match the genesis": strings.Replace(text, archive.ID.String(), strings.Repeat("0", 64), 1),
		"format=":                    strings.Replace(text, "archive/1", "archive/2", 1),
		"http[s]://HOST":             strings.Replace(text, "https://", "", 1),
		"line 2":                     strings.Replace(text, `"format"`, "format", 1),
	} {
		if _, err := loadText(t, input); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Load = %v, expected an error with %q", err, expected)
		}
	}
}

func TestSaveKeyIsPrivateAndNeverReplaces(t *testing.T) {
	path := filepath.Join(t.TempDir(), "server.key")
	require.NoError(t, SaveKey(path, archive.AdminKey))
	if err := SaveKey(path, archive.PublisherKey); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second SaveKey = %v, expected ErrExist", err)
	}
	if key, err := LoadKey(path); err != nil || key.Public() != archive.AdminKey.Public() {
		t.Errorf("LoadKey = %v, %v", key, err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat = %v, %v, expected mode 0600", info, err)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(string(buildFile().Encode()))
	f.Fuzz(func(t *testing.T, text string) {
		if actual, err := loadText(t, text); err == nil && actual.ArchiveID != actual.Genesis.ArchiveID() {
			t.Errorf("archiveID=%s is not the hash of the genesis", actual.ArchiveID)
		}
	})
}
