package download

import (
	"bufio"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// maxReportedWait bounds the wait that a mirror reports, so that no prediction overflows.
const maxReportedWait = time.Hour

// responseHeader is the part of a mirror's response header that matters here.
type responseHeader struct {
	schedule.Header
	status int
	// contentLength is negative if it is unknown.
	contentLength int64
	// answerLength is 0 unless an object follows the answer to a lookup.
	answerLength int64
	// isLast is set if the mirror closes the connection after this response.
	isLast     bool
	epoch      uint64
	retryAfter time.Duration
	hasLoad    bool
	// location is set for status 307.
	location string
}

// parseFields sets the values that come from fields. One that is absent or malformed counts as zero.
func (h *responseHeader) parseFields(getField func(name string) string) {
	parseNumber := func(name string, bitSize int) (number uint64) {
		if text := getField(name); text != "" {
			number, _ = strconv.ParseUint(text, 10, bitSize)
		}
		return number
	}
	h.epoch, h.CopyCount = parseNumber(EpochHeader, 64), int(parseNumber(SpreadHeader, 16))
	h.retryAfter = time.Duration(parseNumber("Retry-After", 31)) * time.Second
	h.answerLength = int64(parseNumber(protocol.AnswerLengthHeader, 31))
	loadText := getField(LoadHeader)
	load := ParseLoad(loadText)
	h.Load, h.hasLoad = schedule.Load{Wait: min(load.Wait, maxReportedWait), FreeRate: load.FreeBytesPerSecond}, loadText != ""
	h.IsFetching, h.Suspects = getField(FetchingHeader) != "", parseSuspects(getField(SuspectsHeader))
	if h.status == http.StatusTemporaryRedirect {
		h.location = getField("Location")
	}
}

func (h *responseHeader) describeRefusal() *StatusError {
	return &StatusError{Status: h.status, retryAfter: h.retryAfter, hasLoad: h.hasLoad, hasEpoch: h.epoch > 0}
}

// responseReader is the memory for reading one response at a time.
type responseReader struct {
	*bufio.Reader
	parsed httpwire.Response
	body   sizedBody
}

// readResponse parses an ordinary header that is wholly in the buffer with httpwire, and any other
// with net/http. body is valid until the next call.
func (r *responseReader) readResponse() (header responseHeader, body io.Reader, err error) {
	buffered, _ := r.Peek(r.Buffered()) // Neither call can fail within the buffered bytes.
	if length := httpwire.FindHeaderEnd(buffered); length <= maxResponseHeaderBytes && r.parsed.Parse(string(buffered[:length])) {
		_, _ = r.Discard(length)
		header = responseHeader{status: r.parsed.Status, contentLength: r.parsed.ContentLength}
		header.parseFields(r.parsed.Get)
		r.body = sizedBody{LimitedReader: io.LimitedReader{R: r.Reader, N: header.contentLength}}
		return header, &r.body, nil
	}
	response, err := http.ReadResponse(r.Reader, nil) //nolint:bodyclose // Close would read the rest; the caller closes the socket.
	if err != nil {
		return header, nil, err
	}
	header = responseHeader{status: response.StatusCode, contentLength: response.ContentLength, isLast: response.Close}
	header.parseFields(response.Header.Get)
	return header, response.Body, nil
}

// sizedBody is a body with a Content-Length. It reports a short one as io.ErrUnexpectedEOF.
type sizedBody struct {
	io.LimitedReader
	// socket is nil for a part of a body.
	socket *readerSocket
}

func (b *sizedBody) Read(data []byte) (int, error) {
	count, err := b.LimitedReader.Read(data)
	if b.N > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// coalesceReads lets the reads of body, which the caller needs to its end, wait for several packets.
func coalesceReads(body io.Reader) {
	if sized, ok := body.(*sizedBody); ok && sized.socket != nil {
		sized.socket.startCoalescing()
	}
}

// drainBody discards up to maxDrainedBytes of body, and reports whether it has ended.
func drainBody(body io.Reader) bool {
	if sized, ok := body.(*sizedBody); ok && sized.N == 0 {
		return true
	}
	_, err := io.CopyN(io.Discard, body, maxDrainedBytes)
	return errors.Is(err, io.EOF)
}
