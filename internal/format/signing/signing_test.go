package signing

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

type note struct {
	Text  string `cbor:"1,keyasint"`
	Hash  Hash   `cbor:"2,keyasint"`
	Count uint64 `cbor:"3,keyasint,omitempty"`
}

func (note) MessageType() string { return "note/1" }

type otherNote note

func (otherNote) MessageType() string { return "other-note/1" }

var (
	testKey       = NewKeyFromSeed([32]byte{1})
	testArchiveID = Hash{2}
)

func TestSignatureEncodingIsStable(t *testing.T) {
	signed := Sign(testKey, testArchiveID, note{Text: "a", Count: 7})
	golden.Check(t, "testdata/signed.hex", fmt.Appendf(nil, "%x\n%s\n", Encode(signed), HashValue("note/1", signed)))
}

func TestSignatureCoversArchiveTypeAndPayload(t *testing.T) {
	signed := Sign(testKey, testArchiveID, note{Text: "a"})
	if actual, err := signed.Verify(testArchiveID); err != nil || actual.Text != "a" {
		t.Fatalf("Verify = %+v, %v", actual, err)
	}
	_, archiveErr := signed.Verify(Hash{3})
	_, typeErr := Signed[otherNote](signed).Verify(testArchiveID)
	_, payloadErr := Assemble(signed.Signer, note{Text: "b"}, signed.Signature).Verify(testArchiveID)
	for name, err := range map[string]error{"archive": archiveErr, "type": typeErr, "payload": payloadErr} {
		if !errors.Is(err, ErrInvalidSignature) {
			t.Errorf("Verify with another %s = %v, expected ErrInvalidSignature", name, err)
		}
	}
}

func TestIdentityKeyVerifiesNothing(t *testing.T) {
	// R = identity and S = 0 satisfy the verification equation for any message under this key.
	if _, err := Assemble(PublicKey{1}, note{}, Signature{1}).Verify(testArchiveID); !errors.Is(err, ErrInvalidSignature) {
		t.Errorf("Verify = %v, expected ErrInvalidSignature", err)
	}
}

func TestBatchFailsOnAnyInvalidSignature(t *testing.T) {
	for invalidIndex := -1; invalidIndex < 4; invalidIndex++ {
		var batch Batch
		for index := range 4 {
			signed := Sign(testKey, testArchiveID, note{Count: uint64(index)})
			if index == invalidIndex {
				signed.Signature[40] ^= 1
			}
			signed.AddTo(&batch, testArchiveID)
		}
		if err := batch.Verify(); (err == nil) != (invalidIndex < 0) {
			t.Errorf("Verify(invalidIndex=%d) = %v", invalidIndex, err)
		}
	}
}

func TestDecodeRejectsOtherEncodings(t *testing.T) {
	canonical := Encode(note{Text: "a"})
	for name, data := range map[string][]byte{
		"trailing byte": append(bytes.Clone(canonical), 0),
		"short hash":    Encode(map[int]any{1: "a", 2: []byte{1}}),
		"explicit zero": Encode(map[int]any{1: "a", 2: Hash{}, 3: 0}),
		"unknown field": Encode(map[int]any{1: "a", 2: Hash{}, 9: 0}),
		"long length":   bytes.Replace(canonical, []byte{0x61, 'a'}, []byte{0x78, 1, 'a'}, 1),
	} {
		if _, err := Decode[note](data); !errors.Is(err, ErrMalformed) {
			t.Errorf("Decode(%s) = %v, expected ErrMalformed", name, err)
		}
	}
}

func TestKeyTextForms(t *testing.T) {
	parsed, err := ParsePrivateKey(bytes.ReplaceAll(testKey.EncodePEM(), []byte("\n"), []byte("\r\n")))
	if err != nil || parsed.Public() != testKey.Public() {
		t.Errorf("ParsePrivateKey = %v, %v", parsed, err)
	}
	if actual, err := ParsePublicKey(strings.ToUpper(testKey.Public().String())); err != nil || actual != testKey.Public() {
		t.Errorf("ParsePublicKey = %v, %v", actual, err)
	}
}

func FuzzVerify(f *testing.F) {
	expected := Sign(testKey, testArchiveID, note{Text: "a"})
	f.Add(Encode(expected))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParsePrivateKey(data)
		signed, err := Decode[Signed[note]](data)
		if err != nil {
			return
		}
		if actual, err := signed.Verify(testArchiveID); err == nil && actual.Text != "a" {
			t.Errorf("Verify accepted %+v, which was never signed", actual)
		}
	})
}
