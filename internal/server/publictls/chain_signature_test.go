package publictls

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// storeIssuedChain replaces the fixture's certificate with a chain for the same key, whose leaf has serialNumber.
func (f *acmeFixture) storeIssuedChain(serialNumber int64, isSignatureDamaged bool) {
	f.t.Helper()
	requireSuccess := func(err error) {
		require.NoError(f.t, err)
	}
	stored, err := f.Load(f.t.Context(), testFilePrefix+".crt")
	requireSuccess(err)
	block, _ := pem.Decode(stored)
	leaf, err := x509.ParseCertificate(block.Bytes)
	requireSuccess(err)
	leaf.SerialNumber = big.NewInt(serialNumber)
	issuerKey := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	issuer := &x509.Certificate{SerialNumber: big.NewInt(1), SubjectKeyId: []byte{1}, NotBefore: leaf.NotBefore, NotAfter: leaf.NotAfter}
	leaf.AuthorityKeyId = issuer.SubjectKeyId
	encodedLeaf, err := x509.CreateCertificate(rand.Reader, leaf, issuer, leaf.PublicKey, issuerKey)
	requireSuccess(err)
	encodedIssuer, err := x509.CreateCertificate(rand.Reader, issuer, issuer, issuerKey.Public(), issuerKey)
	requireSuccess(err)
	if isSignatureDamaged {
		encodedLeaf[len(encodedLeaf)-ed25519.SignatureSize] ^= 1
	}
	var chain []byte
	for _, encoded := range [][]byte{encodedLeaf, encodedIssuer} {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	f.writeFile(testFilePrefix+".crt", chain)
}

func TestACMEChainIsReplacedOnlyIfItsSignatureIsWrong(t *testing.T) {
	const storedSerialNumber, orderedSerialNumber = 100, 2
	for isSignatureDamaged, expected := range map[bool]int64{false: storedSerialNumber, true: orderedSerialNumber} {
		runWithCertificate(t, fmt.Sprint("isSignatureDamaged=", isSignatureDamaged), false, func(f *acmeFixture) {
			f.storeIssuedChain(storedSerialNumber, isSignatureDamaged)
			f.restartProcess()
			f.requireSerialNumber(0, expected)
		})
	}
}
