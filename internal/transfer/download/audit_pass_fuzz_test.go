package download

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func FuzzAuditPassCoversOnlyTheSignedRead(f *testing.F) {
	key, archiveID, server := signing.NewKeyFromSeed(signing.Hash{1}), signing.Hash{2}, signing.PublicKey{3}
	signed := ObjectQuery{Object: content.Object{ID: content.ID{4}}, Span: content.Span{Offset: content.GroupSize}}
	pass := signed.SignAuditPass(key, archiveID, server)
	f.Add(pass, signed.Span.Offset, int64(MaxAuditSpanSize), byte(4), byte(3))
	f.Add(pass, signed.Span.Offset, int64(MaxAuditSpanSize+1), byte(4), byte(3))
	f.Add(pass, int64(0), int64(1), byte(4), byte(3))
	f.Add(pass, signed.Span.Offset, int64(1), byte(5), byte(3))
	f.Add(pass, signed.Span.Offset, int64(1), byte(4), byte(4))
	f.Add(pass[:43], signed.Span.Offset, int64(1), byte(4), byte(3))
	f.Fuzz(func(t *testing.T, text string, offset, length int64, idByte, serverByte byte) {
		query := ObjectQuery{Object: content.Object{ID: content.ID{idByte}}, Span: content.Span{Offset: offset, Length: length}, AuditPass: text}
		isCovered := query.Object.ID == signed.Object.ID && offset == signed.Span.Offset && length <= MaxAuditSpanSize && serverByte == server[0]
		signer, err := query.VerifyAuditPass(archiveID, signing.PublicKey{serverByte})
		if err == nil && (!isCovered || signer != key.Public()) || err != nil && isCovered && text == pass {
			t.Errorf("VerifyAuditPass = %s, %v, with isCovered=%t and the signer %s", signer, err, isCovered, key.Public())
		}
	})
}
