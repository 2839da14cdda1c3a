package download

import (
	"encoding/hex"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	// ObjectsRoute precedes the object's ID in a request for a proof and bytes.
	ObjectsRoute = "/v1/objects/"
	// EpochHeader carries the newest epoch of the server that answers.
	EpochHeader = "Mirrormesh-Epoch"
	// SpreadHeader carries the number of caches in the reader's region that should share the piece.
	SpreadHeader = "Mirrormesh-Spread"
	// FetchingHeader is present if the server has yet to fetch the bytes from a holder.
	FetchingHeader = "Mirrormesh-Fetching"
)

// ObjectQuery is a request to ObjectsRoute. docs/design/formats/objects.md specifies it.
type ObjectQuery struct {
	// Object.SHA256 is not transmitted.
	Object content.Object
	Span   content.Span
	// Path, if set, is to be confirmed by a server whose epoch is above Epoch. Only an auditor sets it.
	Path  string
	Epoch uint64
	// SpreadWidth, if not 0, is the number of servers among which the reader chose
	// this one. It asks a server that is not a holder to cache the span.
	SpreadWidth int
	// Region is the reader's region, if it knows that.
	Region string
	// ReadBytes, if not 0, is the size of a read of several pieces. The server sends smaller reads first.
	ReadBytes int64
	// MaxWait, if not 0, is the longest predicted wait that the reader prefers to a refusal.
	MaxWait time.Duration
	// Token is zero, or the result of SignToken.
	Token Token
}

// AppendTarget appends the request's path and query string to target.
func (q *ObjectQuery) AppendTarget(target []byte) []byte {
	target = hex.AppendEncode(append(target, ObjectsRoute...), q.Object.ID[:])
	target = strconv.AppendInt(append(target, "?size="...), q.Object.Size, 10)
	target = strconv.AppendInt(append(target, "&offset="...), q.Span.Offset, 10)
	target = strconv.AppendInt(append(target, "&length="...), q.Span.Length, 10)
	if q.Path != "" {
		target = strconv.AppendUint(append(target, "&epoch="...), q.Epoch, 10)
		target = append(append(target, "&path="...), url.QueryEscape(q.Path)...)
	}
	if q.Region != "" {
		target = append(append(target, "&region="...), url.QueryEscape(q.Region)...)
	}
	if q.SpreadWidth != 0 {
		target = strconv.AppendInt(append(target, "&spread="...), int64(q.SpreadWidth), 10)
	}
	return appendPriority(target, q.ReadBytes, q.MaxWait, q.Token)
}

// appendPriority appends the parameters that decide when a server sends its response, as far as they are set.
func appendPriority(target []byte, readBytes int64, maxWait time.Duration, token Token) []byte {
	if readBytes != 0 {
		target = strconv.AppendInt(append(target, "&total="...), readBytes, 10)
	}
	if maxWait != 0 {
		target = AppendMaxWait(append(target, '&'), maxWait)
	}
	if token.Text != "" {
		target = fmt.Appendf(target, "&%s=%s", token.Purpose, token.Text)
	}
	return target
}

// ParseObjectQuery parses the text after ObjectsRoute and the query string. It
// ignores unknown parameters, and accepts only a valid span.
func ParseObjectQuery(idText, rawQuery string) (query ObjectQuery, err error) {
	query.Object.ID, err = signing.ParseHash(idText)
	if err != nil {
		return query, fmt.Errorf("object ID: %w", err)
	}
	query.Object.Size = -1
	query.MaxWait = ParseMaxWait(rawQuery)
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		name, value, _ := strings.Cut(parameter, "=")
		switch name {
		case "size":
			query.Object.Size, err = strconv.ParseInt(value, 10, 64)
		case "offset":
			query.Span.Offset, err = strconv.ParseInt(value, 10, 64)
		case "length":
			query.Span.Length, err = strconv.ParseInt(value, 10, 64)
		case "epoch":
			query.Epoch, err = strconv.ParseUint(value, 10, 64)
		case "spread":
			query.SpreadWidth, err = strconv.Atoi(value)
			query.SpreadWidth = min(max(query.SpreadWidth, 0), schedule.MaxCopyCount)
		case "total":
			query.ReadBytes, err = strconv.ParseInt(value, 10, 64)
		case "region":
			query.Region, err = url.QueryUnescape(value)
		case string(PurposeAudit), string(PurposeRepair):
			query.Token = Token{Purpose: TokenPurpose(name), Text: value}
		case "path":
			query.Path, err = url.QueryUnescape(value)
		}
		if err != nil {
			return query, fmt.Errorf("parameter %s: %w", name, err)
		}
	}
	return query, query.Span.Validate(query.Object.Size)
}
