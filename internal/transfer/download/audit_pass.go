package download

import (
	"encoding/base64"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxAuditSpanSize is the longest span that an audit pass covers.
const MaxAuditSpanSize = 4 * content.GroupSize

// auditPass is a server's statement that one read is part of an audit. It lets
// that read through a bandwidth cap, a legal block or load shedding.
type auditPass struct {
	Server signing.PublicKey `cbor:"1,keyasint"`
	ID     content.ID        `cbor:"2,keyasint"`
	Offset int64             `cbor:"3,keyasint"`
}

// MessageType implements signing.Message.
func (auditPass) MessageType() string { return "audit-pass/1" }

// SignAuditPass returns the value of q.AuditPass for a request to server.
func (q *ObjectQuery) SignAuditPass(key signing.PrivateKey, archiveID signing.Hash, server signing.PublicKey) string {
	signed := signing.Sign(key, archiveID, auditPass{server, q.Object.ID, q.Span.Offset})
	return base64.RawURLEncoding.EncodeToString(append(signed.Signer[:], signed.Signature[:]...))
}

// VerifyAuditPass returns the signer of q.AuditPass, which covers one small read
// from server. The caller checks that the signer is a member.
func (q *ObjectQuery) VerifyAuditPass(archiveID signing.Hash, server signing.PublicKey) (signer signing.PublicKey, err error) {
	data, err := base64.RawURLEncoding.DecodeString(q.AuditPass)
	if expected := len(signer) + len(signing.Signature{}); err != nil || len(data) != expected {
		return signer, fmt.Errorf("audit pass must be %d bytes in base64url", expected)
	}
	if q.Span.Length > MaxAuditSpanSize {
		return signer, fmt.Errorf("audit pass covers at most %d bytes, not length=%d", MaxAuditSpanSize, q.Span.Length)
	}
	signer = signing.PublicKey(data)
	_, err = signing.Assemble(signer, auditPass{server, q.Object.ID, q.Span.Offset}, signing.Signature(data[len(signer):])).Verify(archiveID)
	return signer, err
}
