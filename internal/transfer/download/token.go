package download

import (
	"encoding/base64"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxAuditSpanSize is the longest span that an audit token covers.
const MaxAuditSpanSize = 4 * content.GroupSize

// TokenPurpose says why a read may use a server's reserved bandwidth. It is the name of the
// token's query parameter.
type TokenPurpose string

const (
	// PurposeAudit marks the read of an auditor, or a publisher's spot check.
	PurposeAudit TokenPurpose = "audit"
	// PurposeRepair marks a server's read of an object that it is to hold.
	PurposeRepair TokenPurpose = "repair"
)

// Token is a key's signature on one read from one server. The zero value is no token.
type Token struct {
	Purpose TokenPurpose
	// Text is the key and the signature, in base64url.
	Text string
}

type auditTokenMessage struct {
	Server signing.PublicKey `cbor:"1,keyasint"`
	ID     content.ID        `cbor:"2,keyasint"`
	Offset int64             `cbor:"3,keyasint"`
}

// MessageType implements signing.Message.
func (auditTokenMessage) MessageType() string { return "audit-pass/1" }

type repairTokenMessage auditTokenMessage

// MessageType implements signing.Message.
func (repairTokenMessage) MessageType() string { return "repair-token/1" }

// SignToken returns the value of q.Token for a request to server.
func (q *ObjectQuery) SignToken(purpose TokenPurpose, key signing.PrivateKey, archiveID signing.Hash, server signing.PublicKey) Token {
	message := auditTokenMessage{server, q.Object.ID, q.Span.Offset}
	var signature signing.Signature
	if purpose == PurposeRepair {
		signature = signing.Sign(key, archiveID, repairTokenMessage(message)).Signature
	} else {
		signature = signing.Sign(key, archiveID, message).Signature
	}
	signer := key.Public()
	return Token{Purpose: purpose, Text: base64.RawURLEncoding.EncodeToString(append(signer[:], signature[:]...))}
}

// VerifyToken returns the signer of q.Token, which covers one read from server. The caller
// checks that the signer is a member or a publisher.
func (q *ObjectQuery) VerifyToken(archiveID signing.Hash, server signing.PublicKey) (signer signing.PublicKey, err error) {
	data, err := base64.RawURLEncoding.DecodeString(q.Token.Text)
	if expected := len(signer) + len(signing.Signature{}); err != nil || len(data) != expected {
		return signer, fmt.Errorf("token must be %d bytes in base64url", expected)
	}
	signer = signing.PublicKey(data)
	signature := signing.Signature(data[len(signer):])
	message := auditTokenMessage{server, q.Object.ID, q.Span.Offset}
	switch {
	case q.Token.Purpose == PurposeRepair:
		_, err = signing.Assemble(signer, repairTokenMessage(message), signature).Verify(archiveID)
	case q.Span.Length > MaxAuditSpanSize:
		err = fmt.Errorf("audit token covers at most %d bytes, not length=%d", MaxAuditSpanSize, q.Span.Length)
	default:
		_, err = signing.Assemble(signer, message, signature).Verify(archiveID)
	}
	return signer, err
}
