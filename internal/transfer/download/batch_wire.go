package download

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// BatchRoute is the path of a request for spans of several objects.
	BatchRoute = "/v1/batch"
	// BatchStatusSize is the length of the status of each span, with which the response begins.
	BatchStatusSize = 2
	// maxBatchBytes bounds the sum of the spans of one request.
	maxBatchBytes = content.MaxSpanSize
)

// ObjectSpan is one span of a [BatchQuery].
type ObjectSpan struct {
	// Object.SHA256 is not transmitted.
	Object content.Object
	Span   content.Span
}

// MeasureProof returns the length of the proof that precedes the bytes. A whole object needs none.
func (s ObjectSpan) MeasureProof() int {
	if s.Span.Length == s.Object.Size {
		return 0
	}
	return content.ProofSize(s.Object.Size, s.Span)
}

// MeasureBody returns the length of the proof and the bytes.
func (s ObjectSpan) MeasureBody() int64 { return int64(s.MeasureProof()) + s.Span.Length }

// BatchQuery is a request to BatchRoute. docs/design/formats/objects.md specifies it.
type BatchQuery struct {
	Spans []ObjectSpan
	// These are as in [ObjectQuery]. Token is one of a repair, which [BatchQuery.DescribeForToken] signs.
	ReadBytes int64
	MaxWait   time.Duration
	Token     Token
}

func (q *BatchQuery) encodeSpans() []byte {
	encoded := make([]byte, 0, 40*len(q.Spans))
	for _, next := range q.Spans {
		encoded = append(encoded, next.Object.ID[:]...)
		for _, number := range []int64{next.Object.Size, next.Span.Offset, next.Span.Length} {
			encoded = binary.AppendUvarint(encoded, uint64(number))
		}
	}
	return encoded
}

// DescribeForToken returns the query whose token is that of q. Its ID is the hash of the spans.
func (q *BatchQuery) DescribeForToken() *ObjectQuery {
	_, id := content.ComputeTree(q.encodeSpans())
	return &ObjectQuery{Object: content.Object{ID: id}, Token: q.Token}
}

// AppendTarget appends the request's path and query string to target.
func (q *BatchQuery) AppendTarget(target []byte) []byte {
	target = base64.RawURLEncoding.AppendEncode(append(target, BatchRoute+"?spans="...), q.encodeSpans())
	return appendPriority(target, q.ReadBytes, q.MaxWait, q.Token)
}

// MeasureBody returns the length of the response if the server has every span.
func (q *BatchQuery) MeasureBody() (length int64) {
	for _, next := range q.Spans {
		length += BatchStatusSize + next.MeasureBody()
	}
	return length
}

// ParseBatchQuery parses a query string. It ignores unknown parameters, and accepts only valid spans.
func ParseBatchQuery(rawQuery string) (query BatchQuery, err error) {
	query.MaxWait = ParseMaxWait(rawQuery)
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		name, value, _ := strings.Cut(parameter, "=")
		switch name {
		case "spans":
			query.Spans, err = parseSpans(value)
		case "total":
			query.ReadBytes, err = strconv.ParseInt(value, 10, 64)
		case string(PurposeRepair):
			query.Token = Token{Purpose: PurposeRepair, Text: value}
		}
		if err != nil {
			return query, fmt.Errorf("parameter %s: %w", name, err)
		}
	}
	if len(query.Spans) == 0 {
		return query, errors.New("parameter spans must name at least one span")
	}
	return query, nil
}

func parseSpans(text string) (spans []ObjectSpan, err error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, err
	}
	var byteCount int64
	for len(encoded) > 0 {
		var next ObjectSpan
		encoded = encoded[copy(next.Object.ID[:], encoded):]
		for _, number := range []*int64{&next.Object.Size, &next.Span.Offset, &next.Span.Length} {
			value, length := binary.Uvarint(encoded)
			if length <= 0 || value > content.MaxObjectSize {
				return nil, fmt.Errorf("span index=%d must be an ID and three varints of at most %d", len(spans), int64(content.MaxObjectSize))
			}
			*number, encoded = int64(value), encoded[length:]
		}
		if err := next.Span.Validate(next.Object.Size); err != nil {
			return nil, fmt.Errorf("span index=%d: %w", len(spans), err)
		}
		spans, byteCount = append(spans, next), byteCount+next.Span.Length
		if len(spans) > schedule.MaxBatchPartCount || byteCount > maxBatchBytes {
			return nil, fmt.Errorf("spanCount=%d with byteCount=%d must be at most %d with %d", len(spans), byteCount, schedule.MaxBatchPartCount, maxBatchBytes)
		}
	}
	return spans, nil
}

func (q *BatchQuery) appendRequest(request []byte, target *endpoint) []byte {
	return append(append(q.AppendTarget(append(request, target.requestPrefix...)), target.requestSuffix...), readerFields...)
}

func (q *BatchQuery) maxBodyLength() int64 { return q.MeasureBody() }
