package freshness_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness/freshnesstest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var (
	archive    = membershiptest.New(7, 7)
	checkpoint = certificate.GenesisCheckpoint(archive.Genesis)
	expiry     = time.UnixMilli(1_800_000_000_000)
)

func TestSignedEncodingsAreStable(t *testing.T) {
	var text bytes.Buffer
	root, _ := freshness.BuildNonceTree([]signing.Hash{{3}, {1}, {2}})
	for _, message := range []signing.Message{
		freshness.Statement{HeaderHash: signing.Hash{1}, ExpiryUnixMilli: expiry.UnixMilli()},
		freshness.Statement{HeaderHash: signing.Hash{1}, NonceRoot: root},
		freshness.Statement{HeaderHash: signing.Hash{1}, NonceRoot: root, IsInstant: true},
		freshness.Acknowledgement{Epoch: 7, VoterSetHash: signing.Hash{2}, WaitMilli: 4000},
	} {
		text.WriteString(message.MessageType() + " " + hex.EncodeToString(signing.Encode(message)) + "\n")
	}
	golden.Check(t, "testdata/messages.txt", text.Bytes())
}

func TestRequiredSharesMeetEveryQuorumInACorrectVoter(t *testing.T) {
	for voterCount := 1; voterCount <= 1000; voterCount++ {
		commonCount := freshness.CountRequiredShares(voterCount) + membership.QuorumSize(voterCount) - voterCount
		if faultCount := (voterCount - 1) / 3; commonCount <= faultCount {
			t.Fatalf("voterCount=%d: commonCount=%d, expected at least %d", voterCount, commonCount, faultCount+1)
		}
	}
}

func TestAlteredCertificateIsRejected(t *testing.T) {
	require.NoError(t, freshnesstest.CertifyUntil(archive, checkpoint, expiry).Verify(archive.ID, checkpoint.VoterKeys))
	for name, alter := range map[string]func(*freshness.Certificate){
		"epoch":          func(c *freshness.Certificate) { c.Header.Epoch++ },
		"expiry":         func(c *freshness.Certificate) { c.ExpiryUnixMilli++ },
		"nonce root":     func(c *freshness.Certificate) { c.NonceRoot[0] = 1 },
		"kind":           func(c *freshness.Certificate) { c.IsInstant = true },
		"signature":      func(c *freshness.Certificate) { c.Shares[4].Signature[0] ^= 1 },
		"missing share":  func(c *freshness.Certificate) { c.Shares = c.Shares[1:] },
		"repeated share": func(c *freshness.Certificate) { c.Shares[1] = c.Shares[0] },
		"unknown voter":  func(c *freshness.Certificate) { c.Shares[4].VoterIndex = 7 },
	} {
		altered := freshnesstest.CertifyUntil(archive, checkpoint, expiry)
		alter(&altered)
		if err := altered.Verify(archive.ID, checkpoint.VoterKeys); !errors.Is(err, freshness.ErrInvalid) {
			t.Errorf("%s: Verify = %v, expected ErrInvalid", name, err)
		}
	}
	if err := freshnesstest.CertifyUntil(archive, checkpoint, expiry).Verify(archive.ID, membership.VoterKeys{Voters: checkpoint.Voters[:6]}); !errors.Is(err, freshness.ErrOtherVoters) {
		t.Errorf("Verify = %v, expected ErrOtherVoters", err)
	}
}

func TestClockAcceptsOnlyAnExpiryWithinTheLifetimeAndTheMargin(t *testing.T) {
	for untilExpiry, expected := range map[time.Duration]time.Duration{
		-time.Hour: 0, 0: 0, time.Millisecond: time.Millisecond, freshness.MaxWait: freshness.Lifetime, freshness.MaxWait + time.Millisecond: 0,
	} {
		actual, err := freshness.Certificate{ExpiryUnixMilli: expiry.UnixMilli()}.CheckExpiry(expiry.Add(-untilExpiry))
		if actual != expected || errors.Is(err, freshness.ErrClock) != (expected == 0) {
			t.Errorf("%v before the expiry: CheckExpiry = %v, %v; expected %v", untilExpiry, actual, err, expected)
		}
	}
}

func TestNestedNonceTreesProveExactlyTheirNonces(t *testing.T) {
	for nonceCount := 1; nonceCount <= 9; nonceCount++ {
		var nonces []signing.Hash
		for range nonceCount {
			nonces = append(nonces, freshness.NewNonce())
		}
		innerRoot, innerPaths := freshness.BuildNonceTree(nonces)
		root, paths := freshness.BuildNonceTree([]signing.Hash{freshness.NewNonce(), innerRoot, freshness.NewNonce()})
		for index, nonce := range nonces {
			signed := freshness.Certificate{NonceRoot: root, NoncePath: slices.Concat(innerPaths[index], paths[1])}
			if own, other := signed.CheckNonce(nonce), signed.CheckNonce(freshness.NewNonce()); own != nil || other == nil {
				t.Errorf("nonce %d of %d: CheckNonce = %v, and %v for another nonce", index, nonceCount, own, other)
			}
		}
	}
	if instant := (freshness.Certificate{NonceRoot: signing.Hash{1}, IsInstant: true}); instant.CheckNonce(signing.Hash{1}) == nil || instant.CheckInstant(signing.Hash{1}) != nil {
		t.Error("an instant certificate must pass only CheckInstant")
	}
	if (freshness.Certificate{}).CheckNonce(signing.Hash{}) == nil {
		t.Error("a certificate without a nonce root proves the zero nonce")
	}
}

func TestWaitIsTheLongestOfAQuorumUpToTheLimit(t *testing.T) {
	current := checkpoint
	current.Header.Epoch = 5
	for longest, expected := range map[time.Duration]time.Duration{2 * time.Second: 2 * time.Second, time.Hour: freshness.MaxWait} {
		waits := freshnesstest.SignWaits(archive, current, time.Second)
		waits.Shares[2] = freshnesstest.SignWaits(archive, current, longest).Shares[2]
		if actual, err := waits.Verify(archive.ID, current, 4); actual != expected || err != nil {
			t.Errorf("longest=%v: Verify = %v, %v; expected %v", longest, actual, err, expected)
		}
	}
	for name, alter := range map[string]func(*freshness.Waits, *certificate.Checkpoint){
		"shortened wait": func(w *freshness.Waits, _ *certificate.Checkpoint) { w.Shares[0].WaitMilli = 0 },
		"missing share":  func(w *freshness.Waits, _ *certificate.Checkpoint) { w.Shares = w.Shares[1:] },
		"earlier epoch": func(w *freshness.Waits, _ *certificate.Checkpoint) {
			*w = freshnesstest.SignWaits(archive, checkpoint, 0)
		},
		"old checkpoint": func(_ *freshness.Waits, c *certificate.Checkpoint) { c.Header.Epoch-- },
		"other voters":   func(_ *freshness.Waits, c *certificate.Checkpoint) { c.Voters = c.Voters[:6] },
	} {
		waits, verified := freshnesstest.SignWaits(archive, current, time.Second), current
		alter(&waits, &verified)
		if _, err := waits.Verify(archive.ID, verified, 5); err == nil {
			t.Errorf("%s: Verify = nil, expected an error", name)
		}
	}
}

func FuzzParseCertificate(f *testing.F) {
	f.Add(signing.Encode(freshnesstest.CertifyUntil(archive, checkpoint, expiry)))
	f.Add(signing.Encode(freshnesstest.CertifyNonce(archive, checkpoint, signing.Hash{1})))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := freshness.ParseCertificate(encoded)
		if err != nil {
			return
		}
		if !bytes.Equal(signing.Encode(parsed), encoded) {
			t.Error("the certificate has a second encoding")
		}
		_, _ = parsed.CheckExpiry(expiry)
		if parsed.Verify(archive.ID, checkpoint.VoterKeys) == nil && parsed.Header != checkpoint.Header {
			t.Errorf("a header of epoch=%d verifies, which no voter has signed", parsed.Header.Epoch)
		}
	})
}
