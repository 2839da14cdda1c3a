package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var awkwardNames = []string{"100%25.txt", "a b's #?.txt", `back\slash`, "line\nbreak", `quote",comma`}

// newListing lists files whose contents are their names.
func newListing(names []string) Listing {
	return Listing{BaseURL: "https://mirror.example", Files: func(yield func(client.File, error) bool) {
		for _, name := range names {
			if !yield(client.File{Path: name, Size: int64(len(name)), SHA256: sha256.Sum256([]byte(name))}, nil) {
				return
			}
		}
	}}
}

func TestBagAndChecksumsValidateAgainstTheFiles(t *testing.T) {
	bag, listing := filepath.Join(t.TempDir(), "bag"), newListing(awkwardNames)
	require.NoError(t, listing.WriteBag(bag, "a\nb"))
	for _, name := range awkwardNames {
		require.NoError(t, os.WriteFile(filepath.Join(bag, "data", name), []byte(name), 0o644))
	}
	_, err := source.OpenBag(t.Context(), bag, source.Options{})
	require.NoError(t, err)
	var list bytes.Buffer
	listPath := filepath.Join(t.TempDir(), "SHA256SUMS")
	require.NoError(t, listing.WriteChecksums(&list))
	require.NoError(t, os.WriteFile(listPath, list.Bytes(), 0o644))
	if tree, err := source.OpenChecksumList(t.Context(), filepath.Join(bag, "data"), listPath, source.Options{}); err != nil || int(tree.FileCount) != len(awkwardNames) {
		t.Errorf("OpenChecksumList = %v, %v", tree, err)
	}
}

func TestTablesKeepEachPathInOneField(t *testing.T) {
	var table, registry bytes.Buffer
	require.NoError(t, newListing(awkwardNames).WriteDataLadTable(&table))
	rows, err := csv.NewReader(&table).ReadAll()
	require.NoError(t, err)
	for index, expected := range awkwardNames {
		if actual := rows[index+1][0]; actual != expected {
			t.Errorf("path = %q, expected %q", actual, expected)
		}
	}
	require.NoError(t, newListing(awkwardNames[1:2]).WritePoochRegistry(&registry))
	if expected := `'a b'"'"'s #?.txt' sha256:`; !strings.HasPrefix(registry.String(), expected) {
		t.Errorf("registry = %q, expected the prefix %q", registry.String(), expected)
	}
	registry.Reset()
	require.NoError(t, newListing([]string{"plain/é.txt"}).WritePoochRegistry(&registry))
	if expected := "plain/é.txt sha256:"; !strings.HasPrefix(registry.String(), expected) {
		t.Errorf("registry = %q, expected the prefix %q", registry.String(), expected)
	}
	if newListing(awkwardNames).WritePoochRegistry(&registry) == nil {
		t.Error("a pooch registry accepted a line break")
	}
}

func TestChecksumListNeverNamesStandardInput(t *testing.T) {
	var list bytes.Buffer
	require.NoError(t, newListing([]string{"-"}).WriteChecksums(&list))
	if expected := "  ./-\n"; !strings.HasSuffix(list.String(), expected) {
		t.Errorf("list = %q, expected the suffix %q", list.String(), expected)
	}
}
