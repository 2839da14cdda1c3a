package source

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

const zipMagic = "PK\x03\x04"

const testKey = "-----BEGIN PRIVATE KEY-----\n" + testKeyBody + "\n-----END PRIVATE KEY-----\n"

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func openSingleFile(t *testing.T, contents string) (tree *Tree, path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "data")
	requireNoError(t, os.WriteFile(path, []byte(contents), 0o600))
	tree, err := OpenPath(path, Options{})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, tree.Close()) })
	return tree, path
}

func countKeys(t *testing.T, contents string) int {
	t.Helper()
	tree, _ := openSingleFile(t, contents)
	keys, err := tree.FindPrivateKeys(t.Context())
	requireNoError(t, err)
	return len(keys)
}

func encodeGzip(t *testing.T, text string) string {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, err := io.WriteString(writer, text)
	requireNoError(t, err, writer.Close())
	return output.String()
}

func encodeZip(t *testing.T, members fstest.MapFS) string {
	var output bytes.Buffer
	writer := zip.NewWriter(&output)
	requireNoError(t, writer.AddFS(members), writer.Close())
	return output.String()
}

func TestKnownIssueKeyInANestedZipFileIsMissed(t *testing.T) {
	inner := encodeZip(t, fstest.MapFS{"key": {Data: []byte(strings.Repeat(testKey, 10))}})
	keyCount := countKeys(t, encodeZip(t, fstest.MapFS{"inner.zip": {Data: []byte(inner)}}))
	knownissue.ExpectFailure(t, keyCount > 0, "keyCount=%d", keyCount)
}

func TestPrivateKeyIsFoundAnywhereInAFile(t *testing.T) {
	padding := strings.Repeat("1.5,-2\n", scanBufferBytes/3)
	members := fstest.MapFS{"a.csv": {Data: []byte(padding)}, "key": {Data: []byte(testKey + padding[:1000])}}
	var tarred bytes.Buffer
	tarWriter := tar.NewWriter(&tarred)
	requireNoError(t, tarWriter.AddFS(members), tarWriter.Close())
	compressed := encodeGzip(t, padding+testKey)
	utf16Key := strings.Join(strings.Split(testKey, ""), "\x00")
	for name, contents := range map[string]string{
		"at the end":         padding + testKey,
		"gzip":               compressed,
		"truncated gzip":     compressed[:len(compressed)-4],
		"second stream":      encodeGzip(t, padding) + compressed,
		"nested gzip":        encodeGzip(t, compressed),
		"tar":                tarred.String(),
		"tar.gz":             encodeGzip(t, tarred.String()),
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
		if keyCount := countKeys(t, compressed[:length]+testKey); keyCount != 1 {
			t.Errorf("length=%d: keyCount=%d, expected 1", length, keyCount)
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
	scanner := keyScanner{expandedBytes: maxExpandedBytes - 1}
	requireNoError(t, scanner.scanStream(strings.NewReader(encodeGzip(t, strings.Repeat("0", 4*scanBufferBytes))), 0))
	if excess := scanner.expandedBytes - maxExpandedBytes; excess < 0 || excess > scanBufferBytes {
		t.Errorf("expandedBytes=%d, expected at most one buffer above %d", scanner.expandedBytes, maxExpandedBytes)
	}
}
