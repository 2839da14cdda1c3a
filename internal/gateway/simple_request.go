package gateway

import (
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// maxSimpleFieldCount is the number of fields above which net/http parses a request.
const maxSimpleFieldCount = 32

// simpleRequest is an HTTP/1.1 GET or HEAD with no body, no connection option
// and no unusual syntax. It is a strict subset of what net/http accepts, and
// means the same to both, so the two cannot disagree on where a request ends.
type simpleRequest struct {
	isHead         bool
	path, rawQuery string
	fields         []headerField
}

type headerField struct{ name, value string }

// parse reports whether header, which ends with an empty line, is a simple request.
func (r *simpleRequest) parse(header string) bool {
	line, header, _ := strings.Cut(header, "\r\n")
	if !r.parseRequestLine(line) {
		return false
	}
	r.fields = r.fields[:0]
	hostCount := 0
	for header != "\r\n" {
		var hasLineEnd bool
		line, header, hasLineEnd = strings.Cut(header, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !hasLineEnd || !hasColon || len(r.fields) == maxSimpleFieldCount ||
			!httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		value = strings.Trim(value, " \t")
		switch {
		case isFieldName(name, "Host"):
			if hostCount++; !httpguts.ValidHostHeader(value) {
				return false
			}
		case isFieldName(name, "Connection") && !strings.EqualFold(value, "keep-alive"),
			isFieldName(name, "Content-Length"), isFieldName(name, "Transfer-Encoding"), isFieldName(name, "Expect"):
			return false
		}
		r.fields = append(r.fields, headerField{name, value})
	}
	return hostCount == 1
}

func (r *simpleRequest) parseRequestLine(line string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, version, _ := strings.Cut(rest, " ")
	if r.isHead = method == "HEAD"; !r.isHead && method != "GET" || version != "HTTP/1.1" || !strings.HasPrefix(target, "/") {
		return false
	}
	for index := range len(target) {
		if target[index] < ' ' || target[index] >= 0x7f {
			return false
		}
	}
	r.path, r.rawQuery, _ = strings.Cut(target, "?")
	var err error
	if strings.Contains(r.path, "%") {
		r.path, err = url.PathUnescape(r.path)
	}
	return err == nil
}

func isFieldName(name, canonicalName string) bool {
	return len(name) == len(canonicalName) && strings.EqualFold(name, canonicalName)
}

func (r *simpleRequest) requestHeader(name string) (joined string) {
	separator := ""
	for _, field := range r.fields {
		if isFieldName(field.name, name) {
			joined, separator = joined+separator+field.value, ", "
		}
	}
	return joined
}
