// Package sitecache reads through a site's gateway, so that many machines download each byte once.
// docs/design/content-cache.md specifies the protocol.
//
// Invariant: the gateway is not trusted. Its bytes are verified here, and any failure only sends the caller to the mirrors.
package sitecache

import (
	"encoding/base64"
	"fmt"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// SpansRoute is followed by a list of [Span], and takes a GET.
	SpansRoute = "/v1/site-spans/"
	// RefusalStatus answers that GET if the gateway works, and the first span is retired, unknown or on no mirror that answers.
	RefusalStatus = http.StatusGone
	// QueryRoute takes a POST of a query.
	QueryRoute = "/v1/site-query"
	// ArchiveParameter has the archive's ID in each request.
	ArchiveParameter = "archive"
	// maxSpanBytes cover a range of one piece's length at any offset.
	maxSpanBytes = download.PieceSize + content.GroupSize
	// A request has at most maxSpanCount spans, of maxRequestBytes in all.
	maxSpanCount, maxRequestBytes = 256, 4 << 20
	// maxListBytes keeps the list of a request within the limit on a header. A span takes spanOverheadBytes beside its path.
	maxListBytes, spanOverheadBytes = 20 << 10, 72
)

// Span is whole groups of a version of a file. Path is empty if the reader knows only the ID.
type Span struct {
	_          struct{} `cbor:",toarray"`
	Path       string
	AddedEpoch uint64
	ID         content.ID
	Size       int64
	Offset     int64
	Length     int64
}

// ToObjectSpan converts s. A response has its proof and its bytes, as that to a batch does.
func (s Span) ToObjectSpan() download.ObjectSpan {
	return download.ObjectSpan{Object: content.Object{ID: s.ID, Size: s.Size}, Span: content.Span{Offset: s.Offset, Length: s.Length}}
}

func formatSpans(spans []Span) string {
	return base64.RawURLEncoding.EncodeToString(signing.Encode(spans))
}

// ParseSpans parses what follows SpansRoute, and accepts only valid spans.
func ParseSpans(text string) ([]Span, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, fmt.Errorf("parse spans: %w", err)
	}
	spans, err := signing.Decode[[]Span](encoded)
	if err != nil {
		return nil, fmt.Errorf("parse spans: %w", err)
	}
	var byteCount int64
	for index, span := range spans {
		if err := span.ToObjectSpan().Span.Validate(span.Size); err != nil {
			return nil, fmt.Errorf("span index=%d: %w", index, err)
		}
		if span.Length == 0 || span.Length > maxSpanBytes {
			return nil, fmt.Errorf("span index=%d: length=%d must be from 1 to %d", index, span.Length, maxSpanBytes)
		}
		byteCount += span.Length
	}
	if len(spans) > maxSpanCount || byteCount > maxRequestBytes {
		return nil, fmt.Errorf("spanCount=%d with byteCount=%d must be at most %d with %d", len(spans), byteCount, maxSpanCount, maxRequestBytes)
	}
	return spans, nil
}
