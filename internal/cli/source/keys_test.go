package source

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// testKeyBody is an Ed25519 key whose base64 form has both characters that encoders escape.
const testKeyBody = "MC4CAQAwBQYDK2VwBCIEIAAAAAAAAAAAAAAA+AAAAAAAAAA/AAAAAAAAAAAAAAAA"

func TestReadPrivateKeysRecoversAnEmbeddedKey(t *testing.T) {
	lines := []string{"-----BEGIN PRIVATE KEY-----", testKeyBody, "-----END PRIVATE KEY-----"}
	plain := strings.Join(lines, "\n") + "\n"
	expected, err := signing.ParsePrivateKey([]byte(plain))
	require.NoError(t, err)
	quote := func(value any) string {
		data, err := json.MarshalIndent(value, "", " ")
		require.NoError(t, err)
		return string(data)
	}
	for name, text := range map[string]string{
		"plain":           plain,
		"wrapped":         strings.Replace(plain, testKeyBody, testKeyBody[:60]+"\r\n  "+testKeyBody[60:], 1),
		"JSON string":     quote(map[string]string{"private_key": plain}),
		"nested JSON":     quote(quote(strings.ReplaceAll(plain, "\n", "\r\n"))),
		"JSON escapes":    strings.NewReplacer("/", `\/`, "+", `\u002B`).Replace(quote(plain)),
		"notebook":        quote(strings.SplitAfter(plain, "\n")),
		"shell comment":   "# " + strings.Join(lines, "\n# "),
		"C comment":       "// " + strings.Join(lines, "\n// "),
		"concatenation":   `"` + strings.Join(lines, "\\n\" +\n\t\"") + `"`,
		"one line":        strings.Join(lines, " "),
		"patch":           "+" + strings.Join(lines, "\n+"),
		"tight comment":   "//" + strings.Join(lines, "\n//"),
		"form":            "key=" + url.QueryEscape(plain),
		"XML":             strings.Join(lines, "&#10;"),
		"URL":             url.PathEscape(plain),
		"header":          strings.Replace(plain, "\n", "\nComment: Ada <ada@example.org>\n\n", 1),
		"after a mention": "It starts with '" + lines[0] + "':\n" + plain,
	} {
		blocks, err := ReadPrivateKeys(strings.NewReader(text))
		if err != nil || len(blocks) != 1 {
			t.Errorf("%s: ReadPrivateKeys returned %q, %v, expected one key", name, blocks, err)
		} else if actual, err := signing.ParsePrivateKey(blocks[0]); err != nil || actual.Public() != expected.Public() {
			t.Errorf("%s: block=%q is not the embedded key: %v", name, blocks[0], err)
		}
	}
}

func TestReadPrivateKeysIgnoresDelimitersWithoutAKey(t *testing.T) {
	for _, text := range []string{
		"const privateKeyHeader = \"-----BEGIN PRIVATE KEY-----\\n\"\nconst privateKeyFooterOfTheFile = \"-----END PRIVATE KEY-----\\n\"",
		`{"private_key": "-----BEGIN PRIVATE KEY-----\n<paste your key here>\n-----END PRIVATE KEY-----\n"}`,
		"-----BEGIN PUBLIC KEY-----\n" + testKeyBody + "\n-----END PUBLIC KEY-----\n",
	} {
		if blocks, err := ReadPrivateKeys(strings.NewReader(text)); err != nil || len(blocks) != 0 {
			t.Errorf("ReadPrivateKeys(%q) = %q, %v, expected no key", text, blocks, err)
		}
	}
}
