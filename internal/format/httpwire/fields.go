// Package httpwire parses the headers of ordinary HTTP/1.1 reads, at a fraction of the cost of
// net/http. See journal/http-server.md.
//
// Invariant: it accepts a strict subset of what net/http accepts, and each accepted message has the
// same meaning and the same end for both. The caller passes every other message to net/http, so
// nothing is refused here. Differential fuzz tests check this.
package httpwire

import (
	"bytes"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// maxFieldCount is the largest number of fields in an accepted header.
const maxFieldCount = 32

// FindHeaderEnd returns the length of the header at the start of data, with its empty line, or 0
// if that line is not in data. It accepts a bare LF as a line end, as net/http does.
func FindHeaderEnd(data []byte) int {
	for length := 0; ; {
		lineLength := bytes.IndexByte(data[length:], '\n') + 1
		if lineLength == 0 {
			return 0
		}
		isEmpty := lineLength == 1 || lineLength == 2 && data[length] == '\r'
		length += lineLength
		if isEmpty {
			return length
		}
	}
}

type field struct{ name, value string }

// Fields holds a header's fields in order.
type Fields struct{ list []field }

// Get returns the values of the named field, joined by commas.
func (f *Fields) Get(name string) string {
	value, _ := f.find(name)
	return value
}

func (f *Fields) find(name string) (joined string, count int) {
	for _, candidate := range f.list {
		if !isFieldName(candidate.name, name) {
			continue
		}
		count++
		if count == 1 {
			joined = candidate.value
		} else {
			joined += ", " + candidate.value
		}
	}
	return joined, count
}

func (f *Fields) contains(name string) bool {
	_, count := f.find(name)
	return count > 0
}

// parse replaces f with the lines of text, which ends with the empty line. It declines a transfer
// coding, and any connection option but keep-alive.
func (f *Fields) parse(text string) bool {
	clear(f.list)
	for f.list = f.list[:0]; text != "\r\n"; {
		line, rest, hasLineEnd := cutLine(text)
		name, value, hasColon := strings.Cut(line, ":")
		if !hasLineEnd || !hasColon || len(f.list) == maxFieldCount || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		value = trimWhitespace(value)
		if isFieldName(name, "Transfer-Encoding") || isFieldName(name, "Connection") && !isFieldName(value, "keep-alive") {
			return false
		}
		f.list, text = append(f.list, field{name, value}), rest
	}
	return true
}

// cutLine reports false unless the first line of text ends with CRLF.
func cutLine(text string) (line, rest string, ok bool) {
	index := strings.IndexByte(text, '\n')
	if index < 1 || text[index-1] != '\r' {
		return "", "", false
	}
	return text[:index-1], text[index+1:], true
}

func trimWhitespace(value string) string {
	return strings.TrimFunc(value, func(character rune) bool { return character == ' ' || character == '\t' })
}

// isFieldName compares with an ASCII name. Equal lengths exclude Unicode's case folding.
func isFieldName(text, name string) bool {
	return len(text) == len(name) && (text == name || strings.EqualFold(text, name))
}
