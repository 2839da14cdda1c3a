package protocol

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// IntentsRoute takes a POST whose body is a signed [IntentRequest], which the server passes to the voters. Status 200
	// carries an encoded [IntentResult]. Any other status carries a line of text: 400 malformed, 403 not a publisher,
	// 404 an earlier release, 503 too few voters. Repeating a request is harmless.
	IntentsRoute = "/v1/intents"
	// MaxIntentRequestBytes bounds an encoded and signed [IntentRequest].
	MaxIntentRequestBytes = 16 << 10
	// MaxIntentCount bounds the intents of one voter, and of an [IntentResult].
	MaxIntentCount = 1024
	// MaxIntentResultBytes bounds an encoded [IntentResult].
	MaxIntentResultBytes = (MaxIntentCount + 1) * (MaxIntentRequestBytes + 32)
)

// IntentAction selects what an [IntentRequest] does.
type IntentAction uint8

// The actions.
const (
	// RegisterIntent stores or renews an intent: the announcement of a publication that is not yet sent.
	// It returns the reservations whose paths overlap those of the request.
	RegisterIntent IntentAction = iota + 1
	// ReleaseIntent deletes the intent of a publication that no later epoch can have.
	ReleaseIntent
	// ListIntents returns the intents whose paths overlap those of the request, except reservations.
	ListIntents
)

// IntentRequest is what a publisher signs. It is part of no epoch.
type IntentRequest struct {
	Action IntentAction `cbor:"1,keyasint"`
	// LastValidEpoch is that of the publication. For ListIntents it is that of one that would be drafted now.
	LastValidEpoch uint64 `cbor:"2,keyasint"`
	// Paths holds the path of every operation.
	Paths manifest.PathRange `cbor:"3,keyasint"`
	// PublicationHash identifies the intent.
	PublicationHash signing.Hash `cbor:"4,keyasint,omitzero"`
	// Operation is any one of the publication, which is decided once its prior has ceased to match.
	Operation changeset.Operation `cbor:"5,keyasint,omitzero"`
	// IsReservation marks an intent without a publication. It asks other calls to postpone their changes of Paths.
	IsReservation bool `cbor:"6,keyasint,omitempty"`
	// RenewalCount increases with each renewal, so that a replayed request renews nothing.
	RenewalCount uint64 `cbor:"7,keyasint,omitempty"`
}

// MessageType implements [signing.Message].
func (IntentRequest) MessageType() string { return "intent/1" }

// IsExpired reports whether no epoch after epoch can have the publication. A cancellation does not end a reservation.
func (r IntentRequest) IsExpired(epoch, cancelledLastValidEpoch uint64) bool {
	return r.LastValidEpoch <= epoch || (!r.IsReservation && r.LastValidEpoch <= cancelledLastValidEpoch)
}

// IsDecidedIn reports whether entry proves that no later epoch can have the publication. entry is that at
// [changeset.Operation.LookupEpoch], in the epoch in which the publication was drafted or in a later one.
func (r IntentRequest) IsDecidedIn(entry manifest.Entry) bool {
	return changeset.VersionOf(entry) != r.Operation.Prior || r.Operation.IsAppliedIn(entry)
}

// Overlaps reports whether a path can be in both r.Paths and paths.
func (r IntentRequest) Overlaps(paths manifest.PathRange) bool {
	return !r.Paths.IsBefore(paths.Start) && !paths.IsBefore(r.Paths.Start)
}

// Intent is a stored registration.
type Intent struct {
	Request signing.Signed[IntentRequest] `cbor:"1,keyasint"`
	// AgeMilli is the time since its last renewal.
	AgeMilli uint32 `cbor:"2,keyasint,omitempty"`
}

// IntentResult is unsigned.
type IntentResult struct {
	// Epoch is the newest epoch of the voters that answered. They omit the intents that it has decided.
	Epoch   uint64   `cbor:"1,keyasint,omitempty"`
	Intents []Intent `cbor:"2,keyasint,omitempty"`
}
