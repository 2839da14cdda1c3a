package protocol_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

func newUploadHeader(objects []content.Object, included ...uint32) protocol.UploadHeader {
	return newRelayedHeader(objects, nil, included...)
}

func newRelayedHeader(objects []content.Object, sources [][]uint32, included ...uint32) protocol.UploadHeader {
	offer := protocol.UploadOffer{Server: signing.NewKeyFromSeed([32]byte{2}).Public(), LastValidEpoch: 1000, Objects: objects, Sources: sources}
	return protocol.UploadHeader{Offer: signing.Sign(signing.NewKeyFromSeed([32]byte{1}), signing.Hash{3}, offer), Included: included}
}

var uploadObjects = []content.Object{content.DescribeBytes(nil), content.DescribeBytes([]byte("object"))}

func TestUploadHeaderEncoding(t *testing.T) {
	encoded := protocol.EncodeUploadHeader(newUploadHeader(uploadObjects, 1))
	golden.Check(t, "testdata/upload-header.bin", encoded)
	body := io.MultiReader(bytes.NewReader(encoded), strings.NewReader("object"))
	if _, err := protocol.ReadUploadHeader(body); err != nil {
		t.Fatal(err)
	}
	if remainder, _ := io.ReadAll(body); string(remainder) != "object" {
		t.Errorf("remainder=%q, expected the object's bytes", remainder)
	}
}

func TestLargestUploadFitsItsLimits(t *testing.T) {
	objects, indexes := make([]content.Object, protocol.MaxUploadObjects), make([]uint32, protocol.MaxUploadObjects)
	for index := range objects {
		objects[index].Size, indexes[index] = content.MaxObjectSize, uint32(index)
	}
	var err error
	for _, largest := range []protocol.UploadHeader{
		newUploadHeader(objects, indexes...), newRelayedHeader(objects, slices.Repeat([][]uint32{slices.Repeat([]uint32{membership.MaxServerCount - 1}, protocol.MaxUploadSources)}, len(objects))),
	} {
		header, readErr := protocol.ReadUploadHeader(bytes.NewReader(protocol.EncodeUploadHeader(largest)))
		_, verifyErr := header.Verify(signing.Hash{3})
		err = errors.Join(err, readErr, verifyErr)
	}
	if size := len(signing.Encode(protocol.UploadResult{Missing: indexes})); err != nil || size > protocol.MaxUploadResultSize {
		t.Errorf("err=%v resultSize=%d", err, size)
	}
}

func TestInvalidUploadHeaderNamesTheCause(t *testing.T) {
	for cause, header := range map[string]protocol.UploadHeader{
		"objectCount=0":    newUploadHeader(nil),
		"objectCount=5001": newUploadHeader(make([]content.Object, protocol.MaxUploadObjects+1)),
		"size=-1":          newUploadHeader([]content.Object{{Size: -1}}),
		"index=2":          newUploadHeader(uploadObjects, 2),
		"index=1":          newUploadHeader(uploadObjects, 1, 1),
		"objectCount=2":    newRelayedHeader(uploadObjects, [][]uint32{{1}}),
		"includes none":    newRelayedHeader(uploadObjects, [][]uint32{{1}, {1}}, 0),
		"sourceCount=7":    newRelayedHeader(uploadObjects, [][]uint32{{1}, {1, 2, 3, 4, 5, 6, 7}}),
	} {
		if _, err := header.Verify(signing.Hash{3}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("err=%v, expected it to name %s", err, cause)
		}
	}
}

func FuzzReadUploadHeader(f *testing.F) {
	f.Add(protocol.EncodeUploadHeader(newUploadHeader(uploadObjects, 0, 1)))
	f.Fuzz(func(t *testing.T, body []byte) {
		header, err := protocol.ReadUploadHeader(bytes.NewReader(body))
		if err != nil {
			return
		}
		if !bytes.HasPrefix(body, protocol.EncodeUploadHeader(header)) {
			t.Fatal("accepted input does not encode to the same bytes")
		}
		if offer, err := header.Verify(signing.Hash{3}); err == nil && len(header.Included) > len(offer.Objects) {
			t.Fatal("accepted more included indexes than objects")
		}
	})
}
