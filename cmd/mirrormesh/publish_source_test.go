package main

import (
	"compress/gzip"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/source"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func (f readerFixture) writeSourceFiles(files map[string]string) {
	f.t.Helper()
	for name, text := range files {
		f.checkNoError(os.MkdirAll(filepath.Dir(name), 0o755))
		f.checkNoError(os.WriteFile(name, []byte(text), 0o644))
	}
}

func formatChecksumLine(name, text string) string {
	return fmt.Sprintf("%x  %s\n", sha256.Sum256([]byte(text)), name)
}

func TestDeleteKeepsFilesThatTheSourceHasButLeavesOut(t *testing.T) {
	f := newOwnerFixture(t)
	f.Publish(map[string][]byte{"survey/LICENSE": {1}, "survey/.git/HEAD": {1}, "survey/gone": {1}, "survey/data/old": {1}})
	f.writeSourceFiles(map[string]string{"source/LICENSE": "x", "source/.git/HEAD": "x", "SUMS": formatChecksumLine("data", "data")})
	for _, flags := range [][]string{{"--checksums", "SUMS"}, nil} {
		output := f.planPublication(exitSuccess, append([]string{"source", "--as", "survey", "--replace", "--delete"}, flags...)...)
		for _, expected := range []string{"; 2 deleted", " survey/gone\n", " survey/data/old\n"} {
			f.checkContains(output, expected)
		}
	}
}

func TestBagWithAListedVersionControlTagFileIsRefused(t *testing.T) {
	f := newOwnerFixture(t)
	f.writeSourceFiles(map[string]string{
		"bag/bagit.txt": "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n", "bag/metadata/.git/HEAD": "x",
		"bag/data/file": "x", "bag/manifest-sha256.txt": formatChecksumLine("data/file", "x"),
	})
	f.planPublication(exitSuccess, "bag", "--bag", "--as", "bag")
	f.writeSourceFiles(map[string]string{"bag/tagmanifest-sha256.txt": formatChecksumLine("metadata/.git/HEAD", "x")})
	f.checkContains(f.planPublication(exitFailure, "bag", "--bag", "--as", "bag"), `"metadata/.git/HEAD"`)
}

func TestChecksumListMatchesNamesInAnotherUnicodeNormalization(t *testing.T) {
	f := newOwnerFixture(t)
	f.writeSourceFiles(map[string]string{"source/e\u0301/e\u0301": "x", "SUMS": formatChecksumLine("\u00e9/\u00e9", "x")})
	f.checkContains(f.planPublication(exitSuccess, "source", "--as", "new", "--checksums", "SUMS"), "1 added")
}

func TestSourceThatIsRewrittenAfterTheListingCannotBeOpened(t *testing.T) {
	f := newOwnerFixture(t)
	tree, err := source.OpenPath("source", source.Options{})
	f.checkNoError(err)
	defer func() { f.checkNoError(tree.Close()) }()
	f.writeSourceFiles(map[string]string{"source/data": "DATA"})
	f.checkNoError(os.Chtimes("source/data", time.Time{}, time.Now().Add(time.Minute)))
	for file, err := range listSourceFiles(t.Context(), tree, "source", "new") {
		f.checkNoError(err)
		if _, err := file.Open(); err != nil && strings.Contains(err.Error(), `"data" changed`) {
			return
		}
	}
	t.Error("no Open failed with an error that names the changed file")
}

func TestChecksumListRefusesALinkToAnExcludedFile(t *testing.T) {
	t.Chdir(t.TempDir())
	list := fmt.Appendf(nil, "%x  latest/secret\n", sha256.Sum256(nil))
	require.NoError(t, errors.Join(os.Mkdir("v1", 0o755), os.WriteFile("v1/secret", nil, 0o644), os.Symlink("v1", "latest"), os.WriteFile("SHA256SUMS", list, 0o644)))
	for pattern, isRefused := range map[string]bool{"/v1/secret": true, "/v1/other": false, "secret": false} {
		tree, err := publishFlags{checksumList: "SHA256SUMS", filter: source.Filter{Patterns: []string{pattern}}}.openSource(t.Context(), ".", new(progress))
		if err == nil {
			err = tree.Close()
		}
		if (err != nil) != isRefused {
			t.Errorf("pattern=%q: openSource = %v, expected isRefused=%t", pattern, err, isRefused)
		}
	}
}

func TestPublishReportsFilesThatItCannotSearchAndRefusesDeepNesting(t *testing.T) {
	f := newOwnerFixture(t)
	f.writeSourceFiles(map[string]string{"source/data.xz": "\xfd7zXZ\x00data"})
	f.checkContains(f.planPublication(exitSuccess, "source", "--as", "new", "--json"), `"unsearched_count": 1`)
	nested := "data"
	for range 9 {
		var output strings.Builder
		writer := gzip.NewWriter(&output)
		_, err := writer.Write([]byte(nested))
		require.NoError(t, err, writer.Close())
		nested = output.String()
	}
	f.writeSourceFiles(map[string]string{"source/nested.gz": nested})
	f.checkContains(f.planPublication(exitFailure, "source", "--as", "new"), `"nested.gz" has too many levels`)
	f.planPublication(exitSuccess, "source", "--as", "new", "--allow-private-keys")
}
