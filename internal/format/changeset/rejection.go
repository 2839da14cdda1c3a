package changeset

import (
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Code classifies a [Rejection].
type Code string

// The codes. Only CodeDeferred can end without any other change to the archive.
const (
	// CodeInvalid: the change is malformed, exceeds a limit or has a signature that does not verify.
	CodeInvalid Code = "invalid"
	// CodeUnauthorized: the signers may not make this change.
	CodeUnauthorized Code = "unauthorized"
	// CodeExpired: the change's last valid epoch has passed.
	CodeExpired Code = "expired"
	// CodeApplied: the publication is certified, or the archive has the effect of another change. A submitter treats it as success.
	CodeApplied Code = "applied"
	// CodeStale: the latest version of Path is not the operation's Prior.
	CodeStale Code = "stale"
	// CodePrecondition: Path is in the publication's [Precondition], and has changed after its epoch.
	CodePrecondition Code = "precondition"
	// CodeFenced: a publication that was certified after the base epoch has Path in its [Precondition].
	CodeFenced Code = "fenced"
	// CodeStage: the stage does not have the contents that its commit names, or has a later owner than a batch.
	CodeStage Code = "stage"
	// CodePathConflict: Path would be both a file and a directory.
	CodePathConflict Code = "path-conflict"
	// CodeReceipts: the object at Path lacks valid receipts from enough operators.
	CodeReceipts Code = "receipts"
	// CodeDescription: the ID or the SHA-256 of the object at Path is known with another description.
	CodeDescription Code = "description"
	// CodeDeferred: the change conflicts with another in this set, or the set is full. It stays pending.
	CodeDeferred Code = "deferred"
)

// Rejection says why a change is not part of an epoch. As an error it is always a *Rejection;
// any other error from this package is a failure to read the state, and says nothing about the change.
type Rejection struct {
	Code Code `cbor:"1,keyasint" json:"code"`
	// Path is the path of the first operation at fault, if one is.
	Path    string `cbor:"2,keyasint,omitempty" json:"path,omitempty"`
	Message string `cbor:"3,keyasint" json:"message"`
	// Epoch is, for CodeApplied, an epoch that has the change's effect, and for CodeFenced that of the fence.
	Epoch uint64 `cbor:"4,keyasint,omitempty" json:"epoch,omitempty"`
	// Fence is, for CodeFenced, the hash of the publication that added the fence.
	Fence signing.Hash `cbor:"5,keyasint,omitzero" json:"fence,omitzero"`
}

func (r *Rejection) Error() string {
	if r.Path == "" {
		return fmt.Sprintf("change rejected (%s): %s", r.Code, r.Message)
	}
	return fmt.Sprintf("change rejected (%s): path %q: %s", r.Code, r.Path, r.Message)
}

func newRejection(code Code, path, format string, arguments ...any) *Rejection {
	return &Rejection{Code: code, Path: path, Message: fmt.Sprintf(format, arguments...)}
}
