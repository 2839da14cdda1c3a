package protocol

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

const (
	// VersionsRoute takes a POST of an encoded [VersionsQuery], and answers with an encoded list of
	// [Location]: for each ID its readable versions, or else one that was retired last. The answer carries no proof.
	VersionsRoute = "/v1/versions"
	// MaxVersionsQueryIDCount bounds VersionsQuery.IDs.
	MaxVersionsQueryIDCount = 256
	// MaxVersionsQueryBytes bounds an encoded [VersionsQuery].
	MaxVersionsQueryBytes = 16 << 10
	// MaxLocationsPerID bounds the locations that an answer has for one ID, unless the URL has LocationLimitParameter.
	MaxLocationsPerID = 8
	// LocationLimitParameter raises that bound, up to MaxScannedVersionCount for one ID and MaxLocationCount for all.
	LocationLimitParameter = "limit"
	// MaxLocationCount bounds the locations of one answer.
	MaxLocationCount = MaxVersionsQueryIDCount * MaxLocationsPerID
	// MaxScannedVersionCount bounds the versions of one ID that a request reads, excluded ones included.
	MaxScannedVersionCount = 1024
	// MaxVersionsAnswerBytes bounds an encoded answer.
	MaxVersionsAnswerBytes = 9 << 20
)

// VersionsQuery asks which versions have the given contents.
type VersionsQuery struct {
	IDs []content.ID `cbor:"1,keyasint"`
	// MinEpoch is the lowest epoch in which the server may answer.
	MinEpoch uint64 `cbor:"2,keyasint,omitempty"`
	// ExcludedPrefix, if not empty, omits the live versions whose path starts with it.
	ExcludedPrefix string `cbor:"3,keyasint,omitempty"`
}
