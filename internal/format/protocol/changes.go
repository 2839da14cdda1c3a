package protocol

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"

const (
	// ChangesRoute takes a POST whose body is an encoded changeset.Change. Status 200 carries an
	// encoded [ChangeResult]. Any other status carries a line of text: 400 malformed, 413 too
	// large, 503 busy or no quorum within 20 seconds. After a 503 the change may still be
	// certified, and submitting it again, to any server, is harmless.
	ChangesRoute = "/v1/changes"
	// RebaseRoute takes a POST whose body is a signed changeset.Submission of a publication that the server has
	// just rejected as fenced. It has the answers of [ChangesRoute], or 404 if the server has not kept that change.
	RebaseRoute = ChangesRoute + "?" + RebaseParameter
	// RebaseParameter distinguishes the two routes.
	RebaseParameter = "rebase"
	// MaxSmallChangeBytes bounds a change that a client sends whole again, and so no server keeps for [RebaseRoute].
	MaxSmallChangeBytes = 32 << 10
	// MaxChangeResultSize bounds an encoded [ChangeResult], in bytes.
	MaxChangeResultSize = 64 << 10
)

// ChangeResult has either Epoch or Rejection. It is unsigned: a client confirms it with a proof.
type ChangeResult struct {
	// Epoch is a certified epoch, committed by the answering server, that has the change's effect.
	Epoch uint64 `cbor:"1,keyasint,omitempty"`
	// Rejection never has the code changeset.CodeApplied, which is reported as Epoch.
	Rejection *changeset.Rejection `cbor:"2,keyasint,omitempty"`
}
