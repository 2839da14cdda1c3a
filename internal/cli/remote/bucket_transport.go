package remote

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"time"
)

// maxPageBytes bounds one page of a listing: 1,000 escaped keys of 1,024 bytes, with their metadata.
const maxPageBytes = 16 << 20

// regionHeader names the region of a bucket, also in a refusal.
const regionHeader = "X-Amz-Bucket-Region"

// bucketTransport sends the requests of the SDK, and follows no redirect. It bounds the size and the time of every body but an object's.
// It fails a request for a page whose answer is another document, which the SDK would take for the last page.
type bucketTransport struct{ transport http.RoundTripper }

func (t bucketTransport) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Accept-Encoding", "identity")
	answer, err := t.transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	isRefusal := answer.StatusCode >= http.StatusMultipleChoices
	if !isRefusal && !request.URL.Query().Has("list-type") {
		return answer, nil
	}
	body := answer.Body
	defer time.AfterFunc(stallTimeout, func() { _ = body.Close() }).Stop() // That ends a stalled read.
	data, err := io.ReadAll(io.LimitReader(body, maxPageBytes))
	_ = body.Close() // Nothing was written.
	answer.Body = io.NopCloser(bytes.NewReader(data))
	var document struct {
		XMLName     xml.Name
		IsTruncated *bool
		Region      string
	}
	err = cmp.Or(err, xml.Unmarshal(data, &document))
	if isRefusal { // Some stores name the region only in the body.
		answer.Header.Set(regionHeader, cmp.Or(answer.Header.Get(regionHeader), document.Region))
	} else if err != nil || document.XMLName.Local != "ListBucketResult" || document.IsTruncated == nil {
		return nil, fmt.Errorf("the answer to a listing must be a ListBucketResult with IsTruncated, of at most %d bytes: %.200q", maxPageBytes, data)
	}
	return answer, nil
}
