package httpwire

import (
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// Request is an HTTP/1.1 GET or HEAD of a path, with no body, that leaves its connection open.
type Request struct {
	Fields
	IsHead bool
	// Path is decoded.
	Path, RawQuery string
}

// Parse replaces r with header, which ends with its empty line, and reports whether it is a Request.
func (r *Request) Parse(header string) bool {
	line, rest, ok := cutLine(header)
	if !ok || !r.parseRequestLine(line) || !r.parse(rest) || r.contains("Content-Length") || r.contains("Expect") {
		return false
	}
	host, hostCount := r.find("Host")
	return hostCount == 1 && host != "" && httpguts.ValidHostHeader(host)
}

func (r *Request) parseRequestLine(line string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, hasVersion := strings.CutSuffix(rest, " HTTP/1.1")
	r.IsHead = method == "HEAD"
	if !r.IsHead && method != "GET" || !hasVersion || !strings.HasPrefix(target, "/") {
		return false
	}
	for index := range len(target) {
		if target[index] <= ' ' || target[index] >= 0x7f {
			return false
		}
	}
	r.Path, r.RawQuery, _ = strings.Cut(target, "?")
	var err error
	if strings.Contains(r.Path, "%") {
		r.Path, err = url.PathUnescape(r.Path)
	}
	return err == nil
}
