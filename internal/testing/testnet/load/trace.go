// Package load replays a trace of reads in open loop and records what each one returned.
//
// Invariant: a request starts at its scheduled time whatever earlier requests do, and its latency
// counts from that time, so a slow system cannot lower the load or hide its own delay.
package load

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

// Limits on a trace.
const (
	MaxRequestCount = 50_000_000
	MaxOffset       = 30 * 24 * time.Hour
	maxLineBytes    = 1 << 20
)

// Request is one row of a trace.
type Request struct {
	// Offset is the scheduled time, from the start of the replay.
	Offset time.Duration
	// Reference is a path, blake3:HEX or sha256:HEX.
	Reference string
	// ByteRange is FIRST-LAST, FIRST- or -LENGTH, or empty for the whole file.
	ByteRange string
}

// columns holds the index of each known column. byteRange is -1 if the trace has no such column.
type columns struct{ offset, path, byteRange int }

// ParseTrace reads tab-separated values with a header. Fields are not quoted, and a path is taken
// byte for byte. Blank lines are skipped and do not count as rows.
func ParseTrace(source io.Reader) ([]Request, error) {
	scanner := bufio.NewScanner(textfile.NewReader(source))
	scanner.Buffer(nil, maxLineBytes)
	var header *columns
	var requests []Request
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		if strings.TrimSpace(scanner.Text()) == "" {
			continue
		}
		fields := strings.Split(scanner.Text(), "\t")
		var err error
		switch {
		case header == nil:
			header, err = parseHeader(fields)
		case len(requests) == MaxRequestCount:
			err = fmt.Errorf("a trace has at most %d rows", MaxRequestCount)
		default:
			var request Request
			request, err = header.parseRow(fields)
			requests = append(requests, request)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("line %d (at most %d bytes): %w", lineNumber, maxLineBytes, err)
	}
	if header == nil {
		return nil, errors.New("no header: expected the tab-separated columns offset_us and path")
	}
	return requests, nil
}

func parseHeader(fields []string) (*columns, error) {
	names := make([]string, len(fields))
	for index, field := range fields {
		if strings.Contains(strings.TrimSpace(field), "\r") {
			return nil, errors.New("lines end in CR alone; save the trace with LF or CRLF line endings")
		}
		name := strings.ToLower(strings.TrimSpace(field))
		if slices.Contains([]string{"offset_us", "path", "byte_range"}, name) && slices.Contains(names[:index], name) {
			return nil, fmt.Errorf("the header has the column %s twice", name)
		}
		names[index] = name
	}
	header := &columns{slices.Index(names, "offset_us"), slices.Index(names, "path"), slices.Index(names, "byte_range")}
	if header.offset < 0 || header.path < 0 {
		return nil, fmt.Errorf("the header %.200q must have the tab-separated, unquoted columns offset_us and path", strings.Join(fields, "\t"))
	}
	return header, nil
}

func (c *columns) parseRow(fields []string) (Request, error) {
	if expectedCount := max(c.offset, c.path) + 1; len(fields) < expectedCount {
		return Request{}, fmt.Errorf("%d tab-separated fields, expected at least %d", len(fields), expectedCount)
	}
	microseconds, err := strconv.ParseInt(strings.TrimSpace(fields[c.offset]), 10, 64)
	if err != nil || microseconds < 0 || microseconds > MaxOffset.Microseconds() {
		return Request{}, fmt.Errorf("offset_us=%.50q must be an integer from 0 to %d", fields[c.offset], MaxOffset.Microseconds())
	}
	request := Request{Offset: time.Duration(microseconds) * time.Microsecond, Reference: fields[c.path]}
	if request.Reference == "" {
		return Request{}, errors.New("path is empty")
	}
	if c.byteRange >= 0 && c.byteRange < len(fields) {
		request.ByteRange = strings.TrimSpace(fields[c.byteRange])
	}
	_, err = parseReadOptions(request.ByteRange)
	return request, err
}

// WriteTrace writes requests in the form that [ParseTrace] reads.
func WriteTrace(output io.Writer, requests []Request) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintln(writer, "offset_us\tpath\tbyte_range")
	for _, request := range requests {
		if strings.ContainsAny(request.Reference, "\t\n") {
			return fmt.Errorf("write trace: path %q has a tab or a line feed", request.Reference)
		}
		fmt.Fprintf(writer, "%d\t%s\t%s\n", request.Offset.Microseconds(), request.Reference, request.ByteRange)
	}
	return writer.Flush()
}
