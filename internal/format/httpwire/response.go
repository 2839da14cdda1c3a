package httpwire

import (
	"strconv"
	"strings"
)

// Response is an HTTP/1.1 answer to a GET that has a Content-Length and leaves its connection open.
type Response struct {
	Fields
	Status        int
	ContentLength int64
}

// Parse replaces r with header, which ends with its empty line, and reports whether it is a Response.
func (r *Response) Parse(header string) bool {
	line, rest, hasLineEnd := cutLine(header)
	line, hasVersion := strings.CutPrefix(line, "HTTP/1.1 ")
	statusText, _, _ := strings.Cut(line, " ")
	if !hasLineEnd || !hasVersion || len(statusText) != 3 || !r.parse(rest) {
		return false
	}
	status, statusError := strconv.ParseUint(statusText, 10, 16)
	length, lengthError := strconv.ParseUint(r.Get("Content-Length"), 10, 63)
	r.Status, r.ContentLength = int(status), int64(length)
	hasBody := r.Status >= 200 && r.Status != 204 && r.Status != 304 // RFC 9112, section 6.3.
	return statusError == nil && lengthError == nil && hasBody
}
