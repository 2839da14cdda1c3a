package source

import (
	"archive/zip"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// xzTestKey is testKey and 10,000 line breaks after xz and base64.
const xzTestKey = "/Td6WFoAAATm1rRGAgAhARYAAAB0L+Wj4CeGAGddABbpDIikhHudTGLXn5HcY02WAJKv2xfmGj5Z1qu/npfq8l8fF77irFCLUIYAiM3hAr3dqFZb2tUAVpZlwJD1mJu9xnc/VwahLajPqpx7PZobSZCUuOfPE+UBgHUP65Kw3Ug5tF2eAAAAAODGBT9cCdxqAAGDAYdPAABk31ltscRn+wIAAAAABFla"

// scanForKeys searches contents as if its outermost compression had already yielded expandedBytes.
func scanForKeys(t *testing.T, contents string, expandedBytes int) *keyScanner {
	scanner := newKeyScanner(strings.NewReader(contents), int64(len(contents)))
	scanner.expandedBytes[0] = expandedBytes
	require.NoError(t, scanner.scanContents(strings.NewReader(contents)))
	return scanner
}

func decodeBase64(t *testing.T, text string) string {
	decoded, err := base64.StdEncoding.DecodeString(text)
	require.NoError(t, err)
	return string(decoded)
}

// formatRows returns text that compresses like a table.
func formatRows(rowCount int) string {
	var rows strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&rows, "%09d\n", index*7919)
	}
	return rows.String()
}

func TestArchiveIsSearchedBeyondTheLimitOfAStream(t *testing.T) {
	const expandedBytes = maxExpandedBytes - 2*scanBufferBytes
	rows := formatRows(100_000)
	members := fstest.MapFS{"a": {Data: []byte(rows)}, "b": {Data: []byte(rows)}, "key": {Data: []byte(rows + testKey)}}
	stream := scanForKeys(t, encodeGzip(t, rows+testKey), expandedBytes)
	require.Equal(t, "coverage of a stream", stream.coverage, CoveragePartial)
	tarred := scanForKeys(t, encodeGzip(t, encodeTar(t, members)), expandedBytes)

	file := strings.NewReader(encodeZip(t, members))
	archive, err := zip.NewReader(file, file.Size())
	zipped := newKeyScanner(file, file.Size())
	zipped.expandedBytes[0] = expandedBytes
	require.NoError(t, err, zipped.scanZip(archive.File))
	for name, scanner := range map[string]*keyScanner{"tar": tarred, "zip": zipped} {
		if len(scanner.blocks) != 1 || scanner.coverage != CoverageComplete {
			t.Errorf("%s: keyCount=%d coverage=%d, expected the key", name, len(scanner.blocks), scanner.coverage)
		}
	}
}

func TestUnopenedDataMakesTheCoveragePartial(t *testing.T) {
	xz, bzipped, rows := decodeBase64(t, xzTestKey), decodeBase64(t, bzip2TestKey), formatRows(100_000)
	encodeZstandard := func(windowBytes int) string {
		var output strings.Builder
		encoder, err := zstd.NewWriter(&output, zstd.WithWindowSize(windowBytes))
		require.NoError(t, err)
		_, err = io.WriteString(encoder, rows)
		require.NoError(t, err, encoder.Close())
		return output.String()
	}
	var encrypted strings.Builder
	writer := zip.NewWriter(&encrypted)
	_, err := writer.CreateRaw(&zip.FileHeader{Name: "secret", Flags: 1})
	require.NoError(t, err, writer.Close())
	members := fstest.MapFS{"a": {Data: []byte(rows)}}
	encodeNestedZip := func(header zip.FileHeader, data string) string {
		var inner strings.Builder
		writer := zip.NewWriter(&inner)
		header.Name, header.ReaderVersion, header.CompressedSize64 = "member", 20, uint64(len(data))
		member, err := writer.CreateRaw(&header)
		require.NoError(t, err)
		_, err = io.WriteString(member, data)
		require.NoError(t, err, writer.Close())
		return encodeGzip(t, inner.String())
	}
	for expected, files := range map[KeyCoverage]map[string]string{
		CoveragePartial: {
			"xz": xz, "xz in gzip": encodeGzip(t, xz), "bzip2 in zip": encodeZip(t, fstest.MapFS{"a": {Data: []byte(bzipped)}}),
			"xz late in tar": encodeTar(t, fstest.MapFS{"a": members["a"], "b": {Data: []byte(xz)}}), "encrypted zip": encrypted.String(),
			"large bzip2": strings.Repeat(decodeBase64(t, bzip2Mebibyte), 17), "large window": encodeZstandard(2 * maxZstandardWindowBytes),
			"nested encrypted zip": encodeNestedZip(zip.FileHeader{Flags: 1}, rows), "nested LZMA zip": encodeNestedZip(zip.FileHeader{Method: 14}, rows),
			"xz in nested zip": encodeNestedZip(zip.FileHeader{}, xz), "truncated bzip2": bzipped[:len(bzipped)/2],
		},
		CoverageComplete: {
			"empty": "", "text": rows, "tar.gz": encodeGzip(t, encodeTar(t, members)), "zip": encodeZip(t, members), "bzip2": bzipped, "Zstandard": encodeZstandard(1 << 20),
			"nested stored zip": encodeNestedZip(zip.FileHeader{}, rows), "false zip header": zipMagic + rows, "false bzip2 header": bzip2Magic + " is a name",
		},
	} {
		for name, contents := range files {
			require.Equal(t, name, scanForKeys(t, contents, 0).coverage, expected)
		}
	}
}

func TestCachedFileIsStillListedAsUnsearched(t *testing.T) {
	directory, options := writeTree(t, map[string]string{"clean": "text"}), Options{CacheDirectory: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "data.xz"), []byte(decodeBase64(t, xzTestKey)), 0o600))
	waitUntilStable(t, filepath.Join(directory, "data.xz"))
	for range 2 {
		tree, _ := scanPath(t, directory, options)
		if listed, count, err := tree.ListUnsearched(5); err != nil || count != 1 || !slices.Equal(listed, []UnsearchedFile{{"data.xz", CoveragePartial}}) {
			t.Errorf("ListUnsearched = %v, %d, %v; expected data.xz", listed, count, err)
		}
	}
}

func TestKnownIssueKeyInUnopenedCompressionIsNotFound(t *testing.T) {
	keyCount := countKeys(t, decodeBase64(t, xzTestKey))
	knownissue.ExpectFailure(t, keyCount > 0, "keyCount=%d", keyCount)
}

func TestKnownIssueCompressionInAnotherContainerGetsNoWarning(t *testing.T) {
	coverage := scanForKeys(t, fmt.Sprintf("!<arch>\n%-58s`\n", "data.tar.xz")+decodeBase64(t, xzTestKey), 0).coverage
	knownissue.ExpectFailure(t, coverage == CoveragePartial, "coverage=%d", coverage)
}
