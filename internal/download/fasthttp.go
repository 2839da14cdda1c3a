package download

import (
	"bytes"
	"context"
	"io"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
)

// runFastAttempt uses fasthttp's client, which cannot cancel a request: a hedged
// read returns only when its slower attempt has ended or timed out.
func (d *Downloader) runFastAttempt(_ context.Context, current *attempt) error {
	request, response := fasthttp.AcquireRequest(), fasthttp.AcquireResponse()
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	request.SetRequestURIBytes(current.query.AppendTarget([]byte(current.mirror.URL)))
	if err := d.fastClient.DoTimeout(request, response, d.options.StallTimeout); err != nil {
		return err
	}
	parseNumber := func(name string) (number uint64) {
		if value := response.Header.Peek(name); len(value) > 0 {
			number, _ = strconv.ParseUint(string(value), 10, 31)
		}
		return number
	}
	var body io.Reader = bytes.NewReader(nil)
	if response.IsBodyStream() {
		body = response.BodyStream()
	}
	return current.readResponse(responseHeader{
		status: response.StatusCode(), contentLength: int64(response.Header.ContentLength()), epoch: parseNumber(EpochHeader),
		retryAfter: time.Duration(parseNumber("Retry-After")) * time.Second, spreadWidth: int(parseNumber(SpreadHeader)),
	}, body)
}
