package aggregate

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

type testMessage string

func (testMessage) MessageType() string { return "test/1" }

const message testMessage = "message"

var archiveID = signing.Hash{1}

func deriveServerKey(index int) signing.PrivateKey {
	return signing.NewKeyFromSeed(signing.HashBytes("test-key/1", fmt.Append(nil, index)))
}

// signShares returns the keys of voterCount voters, and the shares of the first signerCount.
func signShares(voterCount, signerCount int) (keys []PublicKey, shares map[uint32]Share) {
	shares = map[uint32]Share{}
	for index := range voterCount {
		key := DeriveKey(deriveServerKey(index))
		if keys = append(keys, key.Public()); index < signerCount {
			shares[uint32(index)] = key.Sign(archiveID, message)
		}
	}
	return keys, shares
}

func negateKey(key PublicKey) PublicKey {
	var point curve.G1Affine
	decodePoint(key, PublicKeyBytes, &point)
	return point.Neg(&point).Marshal()
}

// findPointOutsideSubgroup returns a point of the curve of G2 whose order is not that of G2.
func findPointOutsideSubgroup() curve.G2Affine {
	var seed curve.E2
	point := curve.GeneratePointNotInG2(*seed.SetOne())
	return *new(curve.G2Affine).FromJacobian(&point)
}

func TestVerifyAcceptsOnlyTheSignersAndTheirMessage(t *testing.T) {
	keys, shares := signShares(10, 9)
	require.NoError(t, Combine(archiveID, keys, message, shares).Verify(archiveID, keys, message))
	for name, alter := range map[string]func(*Signature, []PublicKey){
		"added signer":       func(s *Signature, _ []PublicKey) { s.AddSigner(9) },
		"unknown signer":     func(s *Signature, _ []PublicKey) { s.AddSigner(10) },
		"removed signer":     func(s *Signature, _ []PublicKey) { s.Signers[0]-- },
		"signer without key": func(s *Signature, keys []PublicKey) { s.AddSigner(9); keys[9] = nil },
		"no signer":          func(s *Signature, _ []PublicKey) { s.Signers, s.Sum = nil, new(curve.G2Affine).Marshal() },
		"one share":          func(s *Signature, _ []PublicKey) { s.Sum = shares[0] },
		"short sum":          func(s *Signature, _ []PublicKey) { s.Sum = s.Sum[1:] },
		"sum off the curve":  func(s *Signature, _ []PublicKey) { s.Sum[ShareBytes-1] ^= 1 },
		"compressed sum": func(s *Signature, _ []PublicKey) {
			var sum curve.G2Affine
			decodePoint(s.Sum, ShareBytes, &sum)
			compressed := sum.Bytes()
			copy(s.Sum, compressed[:])
		},
		"keys that cancel": func(s *Signature, keys []PublicKey) {
			keys[1], s.Signers, s.Sum = negateKey(keys[0]), []byte{3}, new(curve.G2Affine).Marshal()
		},
	} {
		altered, alteredKeys := Combine(archiveID, keys, message, shares), slices.Clone(keys)
		if alter(altered, alteredKeys); !errors.Is(altered.Verify(archiveID, alteredKeys, message), signing.ErrInvalidSignature) {
			t.Errorf("%s: expected ErrInvalidSignature", name)
		}
	}
	valid := Combine(archiveID, keys, message, shares)
	if valid.Verify(signing.Hash{2}, keys, message) == nil || valid.Verify(archiveID, keys, testMessage("other")) == nil || valid.Verify(archiveID, nil, message) == nil {
		t.Error("the signature is valid for another archive or message, or without keys")
	}
}

func TestCheckSignersCountsEachVoterOnce(t *testing.T) {
	for _, testCase := range []struct {
		signers         []byte
		separateIndexes []uint32
		isValid         bool
	}{
		{[]byte{0b111, 0b10}, []uint32{3, 4, 8}, true},
		{[]byte{0b1111111}, nil, true},
		{[]byte{0b111111}, nil, false},
		{[]byte{0b111111}, []uint32{5}, false},
		{[]byte{0b11111}, []uint32{6, 6}, false},
		{[]byte{0b111111}, []uint32{10}, false},
		{[]byte{0b111111, 0b100}, nil, false},
		{[]byte{0b1111111, 0}, nil, false},
		{[]byte{}, []uint32{0, 1, 2, 3, 4, 5, 6}, false},
	} {
		if err := (&Signature{Signers: testCase.signers}).CheckSigners(testCase.separateIndexes, 10, 7); (err == nil) != testCase.isValid {
			t.Errorf("%+v: CheckSigners = %v", testCase, err)
		}
	}
}

func TestCombineOmitsExactlyTheInvalidShares(t *testing.T) {
	keys, shares := signShares(40, 38)
	outside := findPointOutsideSubgroup()
	shares[3], shares[11], shares[20], shares[37], shares[40] = shares[4], outside.Marshal(), nil, new(curve.G2Affine).Marshal(), shares[0]
	keys[30] = nil
	combined := Combine(archiveID, keys, message, shares)
	for index := range uint32(41) {
		if expected := index < 37 && !slices.Contains([]uint32{3, 11, 20, 30}, index); combined.HasSigner(index) != expected {
			t.Errorf("HasSigner(%d) = %t", index, !expected)
		}
	}
	if err := combined.Verify(archiveID, keys, message); err != nil {
		t.Error(err)
	}
}

func TestCombineStaysValidBesideAThirdOfInvalidShares(t *testing.T) {
	keys, shares := signShares(60, 60)
	for index := uint32(0); index < 40; index += 2 {
		shares[index] = shares[59]
	}
	combined := Combine(archiveID, keys, message, shares)
	if err := combined.Verify(archiveID, keys, message); err != nil || !combined.HasSigner(59) {
		t.Errorf("Verify = %v with signers=%08b, expected a valid signature that includes voter 59", err, combined.Signers)
	}
}

func TestRegistrationProvesPossessionForOneServer(t *testing.T) {
	owner, other := deriveServerKey(0), deriveServerKey(1)
	valid := NewRegistration(archiveID, owner)
	if err := valid.Verify(archiveID, owner.Public()); err != nil || !bytes.Equal(valid.Proof, NewRegistration(archiveID, owner).Proof) {
		t.Fatalf("Verify = %v, expected nil and a deterministic proof", err)
	}
	// With this key in the sum, other could sign for owner.
	var rogue, subtracted curve.G1Affine
	decodePoint(DeriveKey(other).Public(), PublicKeyBytes, &rogue)
	decodePoint(valid.Key, PublicKeyBytes, &subtracted)
	rogueKey := rogue.Sub(&rogue, &subtracted).Marshal()
	for name, invalid := range map[string]Registration{
		"copied":   valid,
		"rogue":    {rogueKey, DeriveKey(other).Sign(archiveID, possession{other.Public(), rogueKey})},
		"infinity": {new(curve.G1Affine).Marshal(), new(curve.G2Affine).Marshal()},
		"empty":    {},
	} {
		if invalid.Verify(archiveID, other.Public()) == nil {
			t.Errorf("the %s registration is valid", name)
		}
	}
	if valid.Verify(signing.Hash{2}, owner.Public()) == nil {
		t.Error("the registration is valid in another archive")
	}
}

func FuzzVerify(f *testing.F) {
	keys, shares := signShares(4, 3)
	valid := Combine(archiveID, keys, message, shares)
	f.Add(valid.Signers, []byte(valid.Sum))
	f.Fuzz(func(t *testing.T, signers, sum []byte) {
		if fuzzed := (&Signature{signers, sum}); fuzzed.CheckSigners(nil, 4, 3) == nil && fuzzed.Verify(archiveID, keys, message) == nil &&
			!bytes.Equal(signing.Encode(fuzzed), signing.Encode(valid)) {
			t.Errorf("signers=%x sum=%x is valid", signers, sum)
		}
	})
}

func BenchmarkSignature(b *testing.B) {
	b.Run("sign", func(b *testing.B) {
		for key := deriveServerKey(0); b.Loop(); {
			DeriveKey(key).Sign(archiveID, message)
		}
	})
	for _, voterCount := range []int{64, 150, 500, 4096} {
		keys, shares := signShares(voterCount, 2*voterCount/3+1)
		combined := Combine(archiveID, keys, message, shares)
		b.Run(fmt.Sprint("verify/voters=", voterCount), func(b *testing.B) {
			for b.Loop() {
				_ = combined.Verify(archiveID, keys, message)
			}
		})
		for _, invalidCount := range []int{0, 1, 4, 16} {
			for index := range invalidCount {
				shares[uint32(index*(len(shares)-1)/invalidCount)] = shares[uint32(len(shares)-1)]
			}
			b.Run(fmt.Sprintf("combine/voters=%d/invalid=%d", voterCount, invalidCount), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(float64(len(shares)-Combine(archiveID, keys, message, shares).CountSigners()), "omitted")
				}
			})
		}
	}
}
