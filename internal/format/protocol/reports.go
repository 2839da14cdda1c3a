package protocol

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Routes that report one server's view. Their JSON carries no proof; docs/manual/api.md describes it.
const (
	EpochRoute    = "/v1/epoch"
	EpochsRoute   = "/v1/epochs/"
	ServersRoute  = "/v1/servers"
	HoldersRoute  = "/v1/holders/"
	EvidenceRoute = "/v1/evidence"
	StatusRoute   = "/v1/status"
	IdentityRoute = "/v1/identity"
	// AttestationsRoute takes a GET and returns encoded [Attestations].
	AttestationsRoute = "/v1/attestations"
)

// Attestations holds the signed statements from which a client derives each server's state.
type Attestations struct {
	Attestations []attestation.Signed `cbor:"1,keyasint,omitempty"`
	Evidence     []evidence.Evidence  `cbor:"2,keyasint,omitempty"`
}

// ErrorReport is the body of every failed request to a JSON route.
type ErrorReport struct {
	Error string `json:"error"`
}

// IdentityReport is the answer of [IdentityRoute].
type IdentityReport struct {
	ID          signing.PublicKey `json:"id"`
	PeerAddress string            `json:"peer_address"`
	PublicURL   string            `json:"public_url"`
	ArchiveID   signing.Hash      `json:"archive_id"`
	// LatestFormat is the highest archive format that the server's release reads. It is absent for format 1.
	LatestFormat int `json:"latest_format"`
	// Time is the server's uncorrected clock.
	Time time.Time `json:"time"`
}

// ServersReport is the answer of [ServersRoute].
type ServersReport struct {
	Servers []ServerReport `json:"servers"`
}

// EvidenceReport is the answer to a valid POST to [EvidenceRoute].
type EvidenceReport struct {
	Server      signing.PublicKey `json:"server"`
	Kind        string            `json:"kind"`
	Explanation string            `json:"explanation"`
}
