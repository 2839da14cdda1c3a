package download

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func FuzzTokenCoversOnlyTheSignedRead(f *testing.F) {
	key, archiveID, server := signing.NewKeyFromSeed(signing.Hash{1}), signing.Hash{2}, signing.PublicKey{3}
	signed := ObjectQuery{Object: content.Object{ID: content.ID{4}}, Span: content.Span{Offset: content.GroupSize}}
	tokens := []Token{signed.SignToken(PurposeAudit, key, archiveID, server), signed.SignToken(PurposeRepair, key, archiveID, server)}
	for _, token := range tokens {
		f.Add(token.Text, signed.Span.Offset, int64(MaxAuditSpanSize), byte(4), byte(3))
		f.Add(token.Text, signed.Span.Offset, int64(MaxAuditSpanSize+1), byte(4), byte(3))
		f.Add(token.Text, int64(0), int64(1), byte(4), byte(3))
		f.Add(token.Text, signed.Span.Offset, int64(1), byte(5), byte(3))
		f.Add(token.Text, signed.Span.Offset, int64(1), byte(4), byte(4))
		f.Add(token.Text[:43], signed.Span.Offset, int64(1), byte(4), byte(3))
	}
	f.Fuzz(func(t *testing.T, text string, offset, length int64, idByte, serverByte byte) {
		for _, token := range tokens {
			query := ObjectQuery{Object: content.Object{ID: content.ID{idByte}}, Span: content.Span{Offset: offset, Length: length}, Token: Token{token.Purpose, text}}
			isLengthCovered := token.Purpose == PurposeRepair || length <= MaxAuditSpanSize
			isCovered := query.Object.ID == signed.Object.ID && offset == signed.Span.Offset && isLengthCovered && serverByte == server[0]
			signer, err := query.VerifyToken(archiveID, signing.PublicKey{serverByte})
			isOtherPurpose := text != token.Text && (text == tokens[0].Text || text == tokens[1].Text)
			if (err == nil && (!isCovered || isOtherPurpose || signer != key.Public())) || (err != nil && isCovered && text == token.Text) {
				t.Errorf("VerifyToken(purpose=%s) = %s, %v, with isCovered=%t and the signer %s", token.Purpose, signer, err, isCovered, key.Public())
			}
		}
	})
}
