package source

import (
	"encoding/pem"
	"html"
	"regexp"
	"strconv"
	"strings"
)

// maxBinaryPreambleBytes is the length of a body's prefix that must hold base64 if the body is in a binary file.
const maxBinaryPreambleBytes = 256

var (
	// keyStartPattern and keyEndPattern match the delimiters of a PEM block, even if they do not start a line or are form-encoded.
	keyStartPattern = regexp.MustCompile(`-----BEGIN[ +][A-Z0-9 +]*PRIVATE[ +]KEY[A-Z +]*-----`)
	keyEndPattern   = regexp.MustCompile(`-----END[ +][A-Z0-9 +]*-----`)
	// escapePattern matches one escaped character of a string literal, at any depth of nesting, or of a URL.
	escapePattern = regexp.MustCompile(`\\+(?:u00|x)[[:xdigit:]]{2}|%[[:xdigit:]]{2}|\\+[nrt/]`)
	// lineBreakPattern matches a line break of any system, with the white space around it.
	lineBreakPattern = regexp.MustCompile(`\s*[\r\n]\s*`)
	// base64LinePattern matches a line of a key between quotation marks, comment prefixes or markup.
	base64LinePattern = regexp.MustCompile(`[A-Za-z0-9+/=]{40,}`)
	// ed25519KeyPattern matches the form of a member's key, whose line may have a prefix that looks like base64.
	ed25519KeyPattern = regexp.MustCompile(`MC4CAQAwBQYDK2Vw[A-Za-z0-9+/]{48}`)
	// plainBodyPattern matches the body of a block that has nothing but headers and base64.
	plainBodyPattern = regexp.MustCompile(`^[\w\s+/=:,.()-]{40,}$`)
)

// extractPrivateKeys returns the PEM block of each private key in text, without the escapes,
// quotation marks and comment prefixes of the file that embeds it.
func extractPrivateKeys(text string) (blocks [][]byte) {
	if !strings.Contains(text, "-----BEGIN") {
		return nil
	}
	text = html.UnescapeString(escapePattern.ReplaceAllStringFunc(text, decodeEscape))
	starts := keyStartPattern.FindAllStringIndex(text, -1)
	for index, start := range starts {
		rest := text[start[1]:]
		if index+1 < len(starts) {
			rest = text[start[1]:starts[index+1][0]]
		}
		end := keyEndPattern.FindStringIndex(rest)
		if end == nil {
			continue
		}
		header, body, footer := text[start[0]:start[1]], rest[:end[0]], rest[end[0]:end[1]]
		header, footer = strings.ReplaceAll(header, "+", " "), strings.ReplaceAll(footer, "+", " ")
		if key := ed25519KeyPattern.FindString(body); key != "" {
			body = "\n" + key + "\n"
		}
		// A program that parses keys has both delimiters among its strings.
		if strings.Contains(body, "\x00") && !base64LinePattern.MatchString(body[:min(len(body), maxBinaryPreambleBytes)]) {
			continue
		}
		block := []byte(header + lineBreakPattern.ReplaceAllString(body, "\n") + footer)
		decoded, _ := pem.Decode(block)
		isPlain, lines := plainBodyPattern.MatchString(body), base64LinePattern.FindAllString(body, -1)
		if len(lines) > 0 && (decoded == nil || !isPlain) {
			block = []byte(header + "\n" + strings.Join(lines, "\n") + "\n" + footer)
		}
		if isPlain || len(lines) > 0 {
			blocks = append(blocks, block)
		}
	}
	return blocks
}

// decodeEscape returns the character for a match of escapePattern. It treats a tab as a line break.
func decodeEscape(escape string) string {
	if code, err := strconv.ParseUint(escape[len(escape)-2:], 16, 8); err == nil {
		return string(rune(code))
	}
	if strings.HasSuffix(escape, "/") {
		return "/"
	}
	return "\n"
}
