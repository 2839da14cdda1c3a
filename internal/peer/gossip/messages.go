package gossip

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"

// The peer methods of gossip. Bodies are canonical CBOR.
const (
	// MethodExchange is a call from an [ExchangeRequest] to an [ExchangeResponse].
	MethodExchange = "gossip.exchange/1"
	// MethodPush is a one-way [Push].
	MethodPush = "gossip.push/1"
	// MethodEpoch is a one-way [EpochAnnouncement].
	MethodEpoch = "gossip.epoch/1"
	// MethodAnnounce is a one-way list of [ReportID].
	MethodAnnounce = "gossip.announce/1"
	// MethodFetch is a call from a [ReportID] to the encoding of that report.
	MethodFetch = "gossip.fetch/1"
)

// ExchangeRequest tells a peer what the sender holds.
type ExchangeRequest struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// Salt is random for each exchange, so that no signer can choose colliding fingerprints.
	Salt uint64 `cbor:"2,keyasint"`
	// Digest has one entry per server, in index order. See appendDigestEntry.
	Digest []byte `cbor:"3,keyasint"`
	// ReportsHash summarizes the sender's set of reports.
	ReportsHash signing.Hash `cbor:"4,keyasint"`
}

// ExchangeResponse carries what the requester lacks, and names what the responder lacks.
type ExchangeResponse struct {
	Epoch uint64 `cbor:"1,keyasint"`
	// UnixMilli is the responder's clock. It is corrected only while too few clocks answer for a median.
	UnixMilli int64    `cbor:"2,keyasint"`
	Updates   []Update `cbor:"3,keyasint,omitempty"`
	// Truncated means that the responder holds further updates.
	Truncated bool `cbor:"4,keyasint,omitempty"`
	// Needed lists pairs of a server index and the responder's digest entry for it.
	Needed []byte `cbor:"5,keyasint,omitempty"`
	// ReportsDiffer means that Reports lists every report of the responder.
	ReportsDiffer bool       `cbor:"6,keyasint,omitempty"`
	Reports       []ReportID `cbor:"7,keyasint,omitempty"`
}

// Update is one attestation. Its signer is the server at ServerIndex.
type Update struct {
	_           struct{} `cbor:",toarray"`
	ServerIndex uint32
	// Sequence repeats that of the payload, so that an outdated update can be dropped unread.
	Sequence  uint64
	Signature signing.Signature
	// BaseTag is zero if Data is the payload. Otherwise Data is a delta from the payload of
	// the attestation whose hash starts with BaseTag.
	BaseTag uint64
	Data    []byte
}

// Push carries attestations that the receiver did not request.
type Push struct {
	Updates []Update `cbor:"1,keyasint"`
	// Urgent asks the receiver to forward those that are new to it at once.
	Urgent bool `cbor:"2,keyasint,omitempty"`
}

// EpochAnnouncement claims that the sender holds Epoch. It is a hint, not a proof.
type EpochAnnouncement struct {
	Epoch uint64 `cbor:"1,keyasint"`
}

// ReportKind is the type of a report: a self-verifying statement against one server.
type ReportKind uint8

// The kinds of report, with the type that [MethodFetch] returns for each.
const (
	ReportEvidence ReportKind = iota // evidence.Evidence
	ReportConflict                   // evidence.VoteConflict
	ReportLoss                       // challenge.Loss
	reportKindCount
)

// ReportID names a report. A node keeps one report of each kind per server: that of highest Rank.
type ReportID struct {
	_           struct{} `cbor:",toarray"`
	Kind        ReportKind
	ServerIndex uint32
	Rank        uint64
}
