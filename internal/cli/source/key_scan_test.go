package source

import (
	"archive/tar"
	"archive/zip"
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const testKey = "-----BEGIN PRIVATE KEY-----\n" + testKeyBody + "\n-----END PRIVATE KEY-----\n"

func openSingleFile(t *testing.T, contents string) (tree *Tree, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.WriteFile(path, []byte(contents), 0o600))
	tree, err := OpenPath(path, Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, tree.Close()) })
	return tree, path
}

func countKeys(t *testing.T, contents string) int {
	t.Helper()
	tree, _ := openSingleFile(t, contents)
	keys, err := tree.Scan(t.Context())
	require.NoError(t, err)
	return len(keys)
}

func encodeGzip(t *testing.T, text string) string {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, err := io.WriteString(writer, text)
	require.NoError(t, err, writer.Close())
	return output.String()
}

func encodeZip(t *testing.T, members fstest.MapFS) string {
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	require.NoError(t, writer.AddFS(members), writer.Close())
	return output.String()
}

func encodeTar(t *testing.T, members fstest.MapFS) string {
	var output bytes.Buffer
	writer := tar.NewWriter(&output)
	require.NoError(t, writer.AddFS(members), writer.Close())
	return output.String()
}

func TestKeyAtAnyDepthIsFoundOrItsFileIsTooDeep(t *testing.T) {
	contents := testKey
	for depth := 1; depth <= maxCompressionDepth+2; depth++ {
		contents = encodeGzip(t, contents+strings.Repeat("\n", 10_000)) // The padding prevents a stored block.
		scanner := scanForKeys(t, contents, 0)
		if isTooDeep := scanner.coverage == CoverageTooDeep; isTooDeep != (depth >= maxCompressionDepth) || (!isTooDeep && len(scanner.blocks) != 1) {
			t.Errorf("depth=%d: coverage=%d keyCount=%d", depth, scanner.coverage, len(scanner.blocks))
		}
	}
}

func TestKeyInNestedContainersIsFound(t *testing.T) {
	padding := strings.Repeat("\n", 10_000) // It prevents a stored block.
	sibling := []byte(encodeGzip(t, padding))
	listMembers := func(contents string) fstest.MapFS {
		return fstest.MapFS{"a.gz": {Data: sibling}, "b": {Data: []byte(contents + padding)}}
	}
	encoders := map[string]func(string) string{
		"gzip": func(contents string) string { return encodeGzip(t, contents+padding) },
		"tar":  func(contents string) string { return encodeTar(t, listMembers(contents)) },
		"zip":  func(contents string) string { return encodeZip(t, listMembers(contents)) },
		"truncated zip": func(contents string) string {
			encoded := encodeZip(t, listMembers(contents))
			return encoded[:len(encoded)-30]
		},
		"before a zip": func(contents string) string { return contents + encodeZip(t, listMembers("")) },
		"after a zip":  func(contents string) string { return encodeZip(t, listMembers("")) + contents },
	}
	for outerName, encodeOuter := range encoders {
		for middleName, encodeMiddle := range encoders {
			for innerName, encodeInner := range encoders {
				if keyCount := countKeys(t, encodeOuter(encodeMiddle(encodeInner(testKey)))); keyCount != 1 {
					t.Errorf("outer=%q middle=%q inner=%q: keyCount=%d, expected 1", outerName, middleName, innerName, keyCount)
				}
			}
		}
	}
	for _, name := range []string{"gzip", "truncated zip"} {
		encoded := encoders[name](testKey)
		for offset := headerWindowBytes - zipHeaderBytes - 1; offset <= headerWindowBytes; offset++ {
			if keyCount := countKeys(t, padding[:offset]+encoded); keyCount != 1 {
				t.Errorf("%s at offset=%d: keyCount=%d, expected 1", name, offset, keyCount)
			}
		}
	}
}

func TestExhaustedInnerLimitHidesNoOuterKey(t *testing.T) {
	scanner := keyScanner{isFound: map[string]bool{}}
	scanner.expandedBytes[1] = maxExpandedBytes - scanBufferBytes
	padding := strings.Repeat("0", 4*scanBufferBytes)
	require.NoError(t, scanner.scanStream(strings.NewReader(encodeGzip(t, encodeGzip(t, padding)+padding+testKey)), 0))
	if len(scanner.blocks) != 1 {
		t.Errorf("keyCount=%d, expected 1", len(scanner.blocks))
	}
}

func TestExhaustedGzipLimitHidesNoZippedKey(t *testing.T) {
	padding := strings.Repeat("\n", 4*scanBufferBytes)
	file := strings.NewReader(encodeGzip(t, padding) + encodeZip(t, fstest.MapFS{"key": {Data: []byte(testKey + padding)}}))
	scanner := keyScanner{file: io.NewSectionReader(file, 0, file.Size()), isFound: map[string]bool{}}
	scanner.expandedBytes[0] = maxExpandedBytes - scanBufferBytes
	require.NoError(t, scanner.scanContents(file))
	if len(scanner.blocks) != 1 {
		t.Errorf("keyCount=%d, expected 1", len(scanner.blocks))
	}
}

func TestPrivateKeyIsFoundAnywhereInAFile(t *testing.T) {
	padding := strings.Repeat("1.5,-2\n", scanBufferBytes/3)
	members := fstest.MapFS{"a.csv": {Data: []byte(padding)}, "key": {Data: []byte(testKey + padding[:1000])}}
	tarred := encodeTar(t, members)
	compressed := encodeGzip(t, padding+testKey)
	utf16Key := strings.Join(strings.Split(testKey, ""), "\x00")
	for name, contents := range map[string]string{
		"at the end":         padding + testKey,
		"gzip":               compressed,
		"truncated gzip":     compressed[:len(compressed)-4],
		"second stream":      encodeGzip(t, padding) + compressed,
		"nested gzip":        encodeGzip(t, compressed),
		"tar":                tarred,
		"tar.gz":             encodeGzip(t, tarred),
		"zip":                encodeZip(t, members),
		"zip after a script": "#!/bin/sh\n" + encodeZip(t, members),
		"after gzip":         encodeGzip(t, "log") + testKey,
		"after UTF-16":       "\xff\xfel\x00" + testKey,
		"embedded UTF-16":    padding + utf16Key + padding,
		"unaligned UTF-16":   padding + " " + utf16Key + padding,
		"big-endian UTF-16":  "\xfe\xff\x00" + utf16Key,
		"two streams":        encodeGzip(t, testKey[:50]) + encodeGzip(t, "") + encodeGzip(t, testKey[50:]),
		"no zip":             zipMagic + padding + testKey,
		"UTF-16":             "\xff\xfe" + strings.Join(strings.Split(padding+testKey, ""), "\x00") + "\x00",
	} {
		if keyCount := countKeys(t, contents); keyCount != 1 {
			t.Errorf("%s: keyCount=%d, expected 1", name, keyCount)
		}
	}
	for _, boundary := range []int{scanBufferBytes - maxScannedKeyBytes, scanBufferBytes} {
		for _, distance := range []int{-len(testKey), -40, -7, -1, 0, 1} {
			if keyCount := countKeys(t, padding[:boundary+distance]+testKey+padding); keyCount != 1 {
				t.Errorf("offset=%d: keyCount=%d, expected 1", boundary+distance, keyCount)
			}
		}
	}
}

func TestKeyAfterATruncatedGzipStreamIsFound(t *testing.T) {
	noise := make([]byte, 200)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	compressed := encodeGzip(t, hex.EncodeToString(noise))
	for length := len(gzipMagic); length < len(compressed); length += 7 {
		plain := compressed[:length] + testKey
		padded := plain + strings.Repeat("\n", 10_000) // The padding prevents a stored block.
		for name, contents := range map[string]string{
			"plain": plain, "gzip": encodeGzip(t, padded), "zip": encodeZip(t, fstest.MapFS{"log": {Data: []byte(padded)}}),
		} {
			if keyCount := countKeys(t, contents); keyCount != 1 {
				t.Errorf("%s, length=%d: keyCount=%d, expected 1", name, length, keyCount)
			}
		}
	}
}

func TestOtherKeysHideNoMemberKey(t *testing.T) {
	otherKey := strings.Replace(testKey, "MC4C", "MIIE", 1)
	wrappedKey := strings.Replace(testKey, testKeyBody, testKeyBody[:60]+"\n"+testKeyBody[60:], 1)
	if keyCount := countKeys(t, strings.Repeat(otherKey, 1000)+wrappedKey); keyCount != 2 {
		t.Errorf("keyCount=%d, expected the first key and the Ed25519 key", keyCount)
	}
}

func TestDataWithoutAKeyIsAccepted(t *testing.T) {
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	sequence := strings.Repeat("ACGT", 20) + "\n"
	for name, contents := range map[string]string{
		"empty":          "",
		"malformed gzip": gzipMagic + string(noise),
		"malformed zip":  zipMagic + string(noise),
		"alignment":      encodeGzip(t, strings.Repeat("-----BEGIN-----"+sequence, 5000)),
		"certificates":   strings.Repeat(strings.ReplaceAll(testKey, "PRIVATE KEY", "CERTIFICATE"), 5000),
		"string table":   "-----BEGIN PRIVATE KEY-----\x00" + string(noise[:1000]) + sequence + "\x00-----END PRIVATE KEY-----",
	} {
		if keyCount := countKeys(t, contents); keyCount != 0 {
			t.Errorf("%s: keyCount=%d, expected 0", name, keyCount)
		}
	}
}

func TestDecompressionEndsAtItsLimit(t *testing.T) {
	scanner := keyScanner{expandedBytes: [maxCompressionDepth]int{maxExpandedBytes - decoderCostBytes - 1}}
	require.NoError(t, scanner.scanStream(strings.NewReader(encodeGzip(t, strings.Repeat("0", 4*scanBufferBytes))), 0))
	if excess := scanner.expandedBytes[0] - maxExpandedBytes; excess < 0 || excess > scanBufferBytes {
		t.Errorf("expandedBytes=%d, expected at most one buffer above %d", scanner.expandedBytes[0], maxExpandedBytes)
	}
}

func TestReadPrivateKeysSearchesTheWholeFile(t *testing.T) {
	text := strings.Repeat("\n", 70_000) + testKey
	for name, contents := range map[string]string{"plain": text, "gzip": encodeGzip(t, text), "zip": encodeZip(t, fstest.MapFS{"key": {Data: []byte(text)}})} {
		if keys, err := ReadPrivateKeys(strings.NewReader(contents)); err != nil || len(keys) != 1 {
			t.Errorf("%s: ReadPrivateKeys = %q, %v; expected one key", name, keys, err)
		}
	}
}

func TestMalformedStreamHidesNoCompressedKey(t *testing.T) {
	padding := strings.Repeat("\n", 2*scanBufferBytes)
	falseGzipHeader := gzipMagic + "\x04\x00\x00\x00\x00\x00\x00\xff\xff"
	for name, prefix := range map[string]string{
		"gzip extra field":   falseGzipHeader,
		"second gzip header": encodeGzip(t, "log") + falseGzipHeader,
		"zip name and extra": zipMagic + "\x00\x00\x00\x00\x08" + strings.Repeat("\x00", 17) + "\xff\xff\xff\xff",
	} {
		for _, suffix := range []string{"", string(make([]byte, 2*scanBufferBytes))} {
			if keyCount := countKeys(t, prefix+encodeGzip(t, testKey+padding)+suffix); keyCount != 1 {
				t.Errorf("%s, suffixBytes=%d: keyCount=%d, expected 1", name, len(suffix), keyCount)
			}
		}
	}
}

func TestZipInAStoredBlockHidesNoKeyOfItsGzipStream(t *testing.T) {
	var output bytes.Buffer
	zipFile := encodeZip(t, fstest.MapFS{"photo": {}})
	output.WriteString(gzipMagic + string(make([]byte, 8))) // The last byte starts a stored block.
	require.NoError(t, binary.Write(&output, binary.LittleEndian, []uint16{uint16(len(zipFile)), ^uint16(len(zipFile))}))
	const gzipHeaderBytes = 10
	output.WriteString(zipFile + encodeGzip(t, testKey+strings.Repeat("\n", 10_000))[gzipHeaderBytes:])
	for _, prefix := range []string{"", zipFile} {
		if keyCount := countKeys(t, prefix+output.String()); keyCount != 1 {
			t.Errorf("prefixBytes=%d: keyCount=%d, expected 1", len(prefix), keyCount)
		}
	}
}

func TestFalseZipHeaderWithAValidStreamHidesNoKey(t *testing.T) {
	const gzipHeaderBytes, emptyStream, oneByteStream = 10, "\x03\x00", "\x73\x04\x00"
	headerStart := zipMagic + "\x14\x00\x00\x00\x08" + strings.Repeat("\x00", 9)
	deflated := encodeGzip(t, testKey+strings.Repeat("\n", 10_000))[gzipHeaderBytes:]
	// The data of a false header of 20 bytes starts at the next header's compressed size.
	for _, compressedSize := range []string{emptyStream, oneByteStream} {
		header := make([]byte, zipHeaderBytes)
		copy(header, headerStart+compressedSize)
		if keyCount := countKeys(t, headerStart+"\x00\x00"+string(header)+deflated); keyCount != 1 {
			t.Errorf("compressedSize=%q: keyCount=%d, expected 1", compressedSize, keyCount)
		}
	}
}

func TestZipMemberEndsCleanlyOnlyWithItsChecksum(t *testing.T) {
	encoded := encodeZip(t, fstest.MapFS{"a": {Data: []byte(testKey)}})
	member, descriptor, _ := strings.Cut(encoded, zipDescriptorMagic)
	for contents, expected := range map[string]error{
		encoded:             nil,
		member + descriptor: nil,
		member[:zipChecksumOffset] + descriptor[:4] + member[zipChecksumOffset+4:]: nil,
		member: zip.ErrChecksum,
	} {
		expanded, err := openZipMember(&lookaheadReader{source: bufio.NewReaderSize(strings.NewReader(contents), scanBufferBytes)})
		require.NoError(t, err)
		for range 2 {
			if _, err := io.ReadAll(expanded); !errors.Is(err, expected) {
				t.Errorf("contents=%q: error=%v, expected %v", contents, err, expected)
			}
		}
	}
}
