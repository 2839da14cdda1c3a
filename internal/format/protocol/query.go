// Package protocol defines the messages between clients and a server's public port.
//
// Invariant: nothing that a server sends is trusted. An [Answer] carries certificates and
// manifest pages, and the client derives the result by running the same walk over them that the
// server ran. docs/design/formats/queries.md specifies the encoding.
package protocol

import (
	"errors"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// QueryRoute takes a POST of an encoded [Query]. Status 200 carries an encoded [Answer]. Any
	// other status carries a line of text: 400 malformed, 503 busy or behind Query.Epoch.
	QueryRoute = "/v1/query"
	// SmallQueryRoute is followed by an encoded [Query] in unpadded base64url, and takes a GET. It
	// has the same answers, and shares connections with reads of objects.
	SmallQueryRoute = "/v1/query/"
	// ChainRoute takes a GET with the parameter after=EPOCH, and returns the encoded
	// [certificate.Chain] from that epoch to the server's newest, or its first
	// [certificate.MaxChainPartBytes]. With until=EPOCH the chain ends no later than that epoch.
	ChainRoute = "/v1/chain"
	// ContentType is the media type of every encoded message.
	ContentType = "application/cbor"
)

// Limits on a query and its answer.
const (
	MaxQueryBytes = 2 << 20
	// MaxSmallQueryBytes keeps a URL of [SmallQueryRoute] within the limits of common proxies.
	MaxSmallQueryBytes = 1 << 10
	MaxAnswerBytes     = 64 << 20
	MaxQueryPathCount  = 256
	MaxListCount       = 4096
	MaxKnownPageCount  = 4096
	// AnswerPageBytes is the amount of pages after which a walk stops. The client continues it
	// with another query.
	AnswerPageBytes = 1 << 20
	// ShortAnswerPageBytes takes its place for [Scan.IsShort]. A new TCP connection carries that in two round trips.
	ShortAnswerPageBytes = 32 << 10
	MaxScanRangeCount    = 1024
)

// Query asks for the manifest pages that one walk reads. It sets at most one of Paths, Digest,
// Scan and Rows; with none it asks only for the optional parts of an [Answer].
type Query struct {
	// Epoch and Root are those of the client's newest verified header: see [Query.SelectRoot].
	Epoch uint64       `cbor:"1,keyasint"`
	Root  signing.Hash `cbor:"2,keyasint"`
	// Newest asks for the server's newest epoch. Without it the server answers at Root while it
	// has those pages and they give the same result, so the client verifies no certificate.
	Newest bool `cbor:"3,keyasint,omitempty"`
	// KnownPages lists pages that the server omits.
	KnownPages []signing.Hash `cbor:"5,keyasint,omitempty"`
	// AsOf is the epoch that the walk selects. Zero selects the epoch of the answer.
	AsOf uint64 `cbor:"6,keyasint,omitempty"`

	Paths  []string `cbor:"7,keyasint,omitempty"`
	Digest *Digest  `cbor:"8,keyasint,omitempty"`
	Scan   *Scan    `cbor:"10,keyasint,omitempty"`
	Rows   *RowScan `cbor:"20,keyasint,omitempty"`

	// WithMirrors asks for the mirrors of the file that Digest or the only path names.
	WithMirrors    bool `cbor:"11,keyasint,omitempty"`
	WithHolderMap  bool `cbor:"12,keyasint,omitempty"`
	WithMembership bool `cbor:"13,keyasint,omitempty"`
	// WithDirectory asks for the URL of every active server.
	WithDirectory bool `cbor:"14,keyasint,omitempty"`
	// Pinned asks for an answer at Root or none, whatever has changed since.
	Pinned bool `cbor:"15,keyasint,omitempty"`
	// Fresh asks for [Answer.Freshness], and for an answer in its epoch or a later one.
	Fresh bool `cbor:"21,keyasint,omitempty"`
	// Nonce, with Fresh, asks for a certificate that includes it in place of one with an expiry.
	Nonce signing.Hash `cbor:"22,keyasint,omitzero"`
	// FallbackNonce replaces a zero Nonce if the voters sign no expiry: see [freshness.HasSoleSigner]. A client
	// cannot know that beforehand, since the voters may have changed after its Epoch.
	FallbackNonce Nonce `cbor:"25,keyasint,omitzero"`
	// IsInstant, with FallbackNonce, asks for an instant certificate of that nonce unless the server has one with an expiry.
	IsInstant bool `cbor:"26,keyasint,omitempty"`
	// WithWaits asks for [Answer.Waits] of Epoch or a later one. It implies Newest.
	WithWaits bool `cbor:"23,keyasint,omitempty"`
	// WithChangedPages adds the result of [FindChangedPages] to an answer under another manifest root than Root.
	WithChangedPages bool `cbor:"24,keyasint,omitempty"`
	// MissingPage is the first page that the client lacks in the lookup of the only path. A server that is
	// behind Epoch starts its walk there, since recent epochs have seldom changed that subtree.
	MissingPage signing.Hash `cbor:"27,keyasint,omitzero"`
	// HintPath asks for [Answer.ShardHints] of the subtree that has this path in the server's own epoch.
	HintPath string `cbor:"28,keyasint,omitempty"`
}

// Digest names a file by its BLAKE3 hash, or by its SHA-256 hash if IsSHA256 is set.
type Digest struct {
	Hash     signing.Hash `cbor:"1,keyasint"`
	IsSHA256 bool         `cbor:"2,keyasint,omitempty"`
}

// Matches reports whether entry has this digest.
func (d Digest) Matches(entry manifest.Entry) bool {
	if d.IsSHA256 {
		return entry.Object.SHA256 == d.Hash
	}
	return entry.Object.ID == d.Hash
}

// Scan holds a [manifest.Selection], whose Epoch is Query.AsOf.
type Scan struct {
	Prefix          string               `cbor:"1,keyasint,omitempty"`
	AfterPath       string               `cbor:"2,keyasint,omitempty"`
	AfterAddedEpoch uint64               `cbor:"3,keyasint,omitempty"`
	ChangedOnly     bool                 `cbor:"4,keyasint,omitempty"`
	Ranges          []manifest.PathRange `cbor:"5,keyasint,omitempty"`
	IsShallow       bool                 `cbor:"6,keyasint,omitempty"`
	// IsShort asks for the first entries early: see [ShortAnswerPageBytes].
	IsShort bool `cbor:"7,keyasint,omitempty"`
}

// RowScan holds the arguments of [manifest.Table.Scan], which stops after Limit rows.
type RowScan struct {
	Prefix []byte `cbor:"1,keyasint,omitempty"`
	After  []byte `cbor:"2,keyasint,omitempty"`
	Limit  int    `cbor:"3,keyasint"`
}

// SelectNonce returns the nonce that the certificate for q includes, or zero if that has an expiry.
func (q Query) SelectNonce(usesFallback bool) signing.Hash {
	if usesFallback && q.Nonce == (signing.Hash{}) {
		copy(q.Nonce[:], q.FallbackNonce[:])
	}
	return q.Nonce
}

// SelectRoot returns the root in header of the tree that q walks.
func (q Query) SelectRoot(header certificate.Header) signing.Hash {
	if q.Rows != nil {
		return header.TableRoot
	}
	return header.ManifestRoot
}

// Answer is the response to a [Query].
type Answer struct {
	// Operator is the operator index that the server claims. It is not authenticated.
	Operator int `cbor:"1,keyasint"`
	// Chain leads from Query.Epoch to the epoch of the answer. It is absent if they are equal.
	Chain *certificate.Chain `cbor:"2,keyasint,omitempty"`
	Pages [][]byte           `cbor:"3,keyasint,omitempty"`
	// Location says where the manifest holds Query.Digest. Its absence proves nothing.
	Location *Location `cbor:"4,keyasint,omitempty"`
	// Mirrors lists the audited holders first, then servers that probably hold the file.
	Mirrors    []Mirror               `cbor:"5,keyasint,omitempty"`
	HolderMap  []MirrorShards         `cbor:"6,keyasint,omitempty"`
	Membership *membership.Membership `cbor:"7,keyasint,omitempty"`
	Directory  []Mirror               `cbor:"8,keyasint,omitempty"`
	// IsPartial means that the answer has only Chain, which ends at a transition before the
	// server's epoch. The client repeats the query from there.
	IsPartial bool `cbor:"9,keyasint,omitempty"`
	// Routing is present only if the request has [RoutingParameter].
	Routing *Routing `cbor:"10,keyasint,omitempty"`
	// Statement is present only if the request has the result of [FormatNonceParameters].
	Statement *signing.Signed[Statement] `cbor:"11,keyasint,omitempty"`
	// Freshness is an encoded [freshness.Certificate]. It is absent if the server has none.
	Freshness []byte           `cbor:"21,keyasint,omitempty"`
	Waits     *freshness.Waits `cbor:"22,keyasint,omitempty"`
	// ShardHints is a shardhint.Table. It is absent if the server has built too many recently.
	ShardHints []byte `cbor:"23,keyasint,omitempty"`
}

// Location names the lookup that proves a digest. AsOf is zero for a live file.
type Location struct {
	Path string `cbor:"1,keyasint"`
	AsOf uint64 `cbor:"2,keyasint,omitempty"`
}

// GetMaxAnswerBytes bounds the answer to q. Unless q asks for a list of all servers, the answer has
// one part of a chain, the pages of one walk, and a few hundred hints.
func (q Query) GetMaxAnswerBytes() int64 {
	if q.WithHolderMap || q.WithMembership || q.WithDirectory {
		return MaxAnswerBytes
	}
	return certificate.MaxChainPartBytes + 4*AnswerPageBytes
}

// ParseQuery decodes a query and checks its limits.
func ParseQuery(data []byte) (Query, error) {
	query, err := signing.Decode[Query](data)
	if err == nil {
		err = query.validate()
	}
	if err != nil {
		return Query{}, fmt.Errorf("parse query: %w", err)
	}
	return query, nil
}

func (q Query) validate() error {
	walkCount := 0
	for _, isSet := range []bool{len(q.Paths) > 0, q.Digest != nil, q.Scan != nil, q.Rows != nil} {
		if isSet {
			walkCount++
		}
	}
	switch {
	case walkCount > 1:
		return errors.New("at most one of paths, digest, scan and rows may be set")
	case len(q.Paths) > MaxQueryPathCount:
		return fmt.Errorf("pathCount=%d exceeds %d", len(q.Paths), MaxQueryPathCount)
	case len(q.KnownPages) > MaxKnownPageCount:
		return fmt.Errorf("knownPageCount=%d exceeds %d", len(q.KnownPages), MaxKnownPageCount)
	case q.Scan != nil && len(q.Scan.Ranges) > MaxScanRangeCount:
		return fmt.Errorf("rangeCount=%d exceeds %d", len(q.Scan.Ranges), MaxScanRangeCount)
	case q.Rows != nil && (q.Rows.Limit < 1 || q.Rows.Limit > MaxListCount):
		return fmt.Errorf("row limit=%d must be from 1 to %d", q.Rows.Limit, MaxListCount)
	}
	for _, path := range q.Paths {
		if err := manifest.ValidatePath(path); err != nil {
			return err
		}
	}
	if q.HintPath != "" {
		return manifest.ValidatePath(q.HintPath)
	}
	return nil
}
