package certifier

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness/freshnesstest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Voters 1 to 3 have certified epoch 1. Voter 1 denies that, and the other two are slow.
func TestVoterDeniesItsCommit(t *testing.T) {
	runMesh(t, 4, 0, func(m *testMesh) {
		m.servers[0].stopFollowing()
		m.servers[1].stopFollowing()
		m.source.Advance()
		m.servers[1].becomeLiar(&Proof{})
		for _, isSilent := range []bool{true, false} {
			m.servers[2].isSilent.Store(isSilent)
			m.servers[3].isSilent.Store(isSilent)
			for range 10 {
				if epoch, ok := m.servers[0].FindFreshEpoch(m.t.Context()); ok && epoch == 0 {
					t.Errorf("isSilent=%t: epoch=0 is fresh, although epoch 1 is certified", isSilent)
				}
				time.Sleep(slotDuration)
			}
		}
	})
}

// collectShares asks every voter for statement, as a lying collector would.
func (m *testMesh) collectShares(epoch uint64, statement freshness.Statement) (shareCount int) {
	for _, response := range callVoters[signResponse](m.t.Context(), m.servers[0], m.source.Current().Voters, MethodSign, signRequest{epoch, statement}) {
		if response.Signature != nil {
			shareCount++
		}
	}
	return shareCount
}

// Two of seven voters lie, and two lag. The others have clocks at both ends of the margin, and the mirror's is hours ahead.
func TestNoReplayIsAcceptedAfterACommandHasReturned(t *testing.T) {
	runMesh(t, 7, 2, func(m *testMesh) {
		mirrors, oldHeader := m.servers[7:], m.source.Current().Header
		m.servers[4].clockOffset.Store(int64(freshness.ClockMargin))
		m.servers[5].clockOffset.Store(int64(-freshness.ClockMargin / 2))
		mirrors[1].clockOffset.Store(int64(5 * time.Hour))
		m.readFor(5*time.Second, 100*time.Millisecond, m.servers)
		replayed := mirrors[0].FindProof(m.t.Context())
		for index, s := range m.servers[:4] {
			if s.stopFollowing(); index < 2 {
				s.becomeLiar(replayed)
			}
		}
		mirrors[0].stopFollowing()
		mirrors[1].stopFollowing()
		m.source.Advance()
		wait := m.servers[6].collectWait()
		m.readFor(wait.Truncate(10*time.Millisecond)+10*time.Millisecond, 10*time.Millisecond, m.servers[2:])

		if _, err := replayed.CheckExpiry(time.Now()); err == nil {
			t.Errorf("a certificate of epoch 0 is valid after wait=%v", wait)
		}
		for range 10 {
			for index, s := range m.servers[2:] {
				if epoch, ok := s.FindFreshEpoch(m.t.Context()); ok && epoch == 0 {
					t.Errorf("server %d takes epoch 0 for fresh", index+2)
				}
			}
			statements := []freshness.Statement{{HeaderHash: oldHeader.Hash(), NonceRoot: freshness.NewNonce()}, {HeaderHash: oldHeader.Hash(), NonceRoot: freshness.NewNonce(), IsInstant: true}}
			for _, remaining := range []time.Duration{500 * time.Millisecond, freshness.Lifetime, time.Hour} {
				statements = append(statements, freshness.Statement{HeaderHash: oldHeader.Hash(), ExpiryUnixMilli: time.Now().Add(remaining).UnixMilli()})
			}
			for _, statement := range statements {
				if shareCount := m.collectShares(0, statement); shareCount >= freshness.CountRequiredShares(7) {
					t.Errorf("shareCount=%d for %+v, which is a certificate of epoch 0", shareCount, statement)
				}
			}
		}
	})
}

// One voter's clock is an hour ahead. A lying server collects statements of that time, and replays them an hour later.
func TestOneFastClockPermitsNoReplay(t *testing.T) {
	for voterCount := 1; voterCount <= 4; voterCount++ {
		runMesh(t, voterCount, 1, func(m *testMesh) {
			m.servers[0].clockOffset.Store(int64(time.Hour))
			liar, old := m.servers[voterCount], m.source.Current()
			replayed := freshness.Certificate{Header: old.Header, ExpiryUnixMilli: time.Now().Add(time.Hour + freshness.Lifetime).UnixMilli()}
			for index, response := range callVoters[signResponse](m.t.Context(), liar, old.Voters, MethodSign, signRequest{0, replayed.GetStatement()}) {
				replayed.Shares = append(replayed.Shares, freshness.Share{VoterIndex: uint32(index), Signature: *response.Signature})
			}
			m.source.Advance()
			time.Sleep(liar.collectWait())
			time.Sleep(time.Until(time.UnixMilli(replayed.ExpiryUnixMilli)) - time.Second)
			if _, err := replayed.CheckExpiry(time.Now()); err == nil && replayed.Verify(m.archive.ID, old.Checkpoint().VoterKeys) == nil {
				t.Errorf("voterCount=%d: a certificate of epoch 0 is valid an hour after a command of epoch 1", voterCount)
			}
		})
	}
}

func TestCommandWaitsOnlyBesideReaders(t *testing.T) {
	runMesh(t, 4, 1, func(m *testMesh) {
		mirror := m.servers[4]
		expectWait := func(situation string, minWait, maxWait time.Duration) {
			t.Helper()
			m.source.Advance()
			if wait := mirror.collectWait(); wait < minWait || wait > maxWait {
				t.Errorf("%s: wait=%v, expected %v to %v", situation, wait, minWait, maxWait)
			}
		}
		expectWait("without readers", 0, 0)
		mirror.hasProof()
		expectWait("after a read", freshness.Lifetime-slotDuration, freshness.MaxWait)
		time.Sleep((demandSlotCount+1)*slotDuration + freshness.MaxWait)
		expectWait("after the readers have left", 0, 0)
		for _, voter := range m.servers[:2] {
			voter.stop()
			voter.start()
		}
		expectWait("after a restart", freshness.Lifetime, freshness.MaxWait)
	})
}

// newVoterRemoval returns a change that removes the server of the last voter.
func (m *testMesh) newVoterRemoval() changeset.Change {
	state := m.source.Current()
	change := membership.SignedChange{Change: membership.Change{
		Kind: membership.RemoveOperator, Operator: state.Members.Operators[len(state.Voters)-1].Name,
		LastValidEpoch: changesettest.NeverExpires, Revision: state.Members.AdminRevision,
	}}.Endorse(m.archive.ID, m.archive.OperatorKeys[len(state.Voters)-1])
	return changeset.Change{Membership: &change}
}

func TestOnlyALockThatChangesTheVotersStopsStatements(t *testing.T) {
	runMesh(t, 7, 1, func(m *testMesh) {
		hidden, _ := m.source.Certify()
		for _, voter := range m.servers[:5] {
			voter.Signer.OnLock(hidden.Header)
		}
		if result := m.readFor(time.Minute, 100*time.Millisecond, m.servers); result.markedCount > 0 {
			t.Errorf("beside a hidden certificate: %+v, expected no marked read", result)
		}
		hidden, _ = m.source.Certify(m.newVoterRemoval())
		for _, voter := range m.servers[:3] {
			voter.Signer.OnLock(hidden.Header)
		}
		m.readFor(freshness.Lifetime, 100*time.Millisecond, m.servers)
		if result := m.readFor(10*time.Second, 100*time.Millisecond, m.servers); result.markedCount != result.readCount {
			t.Errorf("beside a hidden change of voters: %+v, expected only marked reads", result)
		}
	})
}

func TestChangeOfVotersMarksNoRead(t *testing.T) {
	runMesh(t, 5, 1, func(m *testMesh) {
		m.readFor(5*time.Second, 100*time.Millisecond, m.servers)
		state := m.source.Advance(m.newVoterRemoval())
		if result := m.readFor(5*time.Second, 100*time.Millisecond, m.servers); result.markedCount > 0 {
			t.Errorf("%+v, expected no marked read", result)
		}
		if proof := m.servers[5].FindProof(m.t.Context()); proof.Verify(m.archive.ID, state.Checkpoint().VoterKeys) != nil {
			t.Errorf("the certificate of epoch=%d is not that of the new voters", proof.Header.Epoch)
		}
	})
}

func TestHaltedServerSignsNothingAndHasNoCertificate(t *testing.T) {
	runMesh(t, 4, 0, func(m *testMesh) {
		m.readFor(2*time.Second, time.Second, m.servers)
		m.servers[0].isHalted.Store(true)
		if m.servers[0].hasProof() || m.servers[0].ProveNonce(m.t.Context(), freshness.NewNonce(), false) != nil || !m.servers[1].hasProof() {
			t.Error("expected a certificate on every server but the halted one")
		}
		m.servers[1].isHalted.Store(true)
		time.Sleep(freshness.Lifetime)
		if _, err := m.servers[2].CollectWaits(m.t.Context()); err == nil || m.servers[2].hasProof() {
			t.Errorf("with two halted voters of four: CollectWaits = %v, expected an error and no certificate", err)
		}
	})
}

func TestCertificateOfAnotherHistoryIsRejected(t *testing.T) {
	runMesh(t, 4, 1, func(m *testMesh) {
		fork := m.source.Fork()
		fork.Publish(map[string][]byte{"other": nil})
		m.source.Advance()
		signed := freshnesstest.CertifyUntil(m.archive, fork.Current().Checkpoint(), time.Now().Add(freshness.Lifetime))
		for _, voter := range m.servers[:4] {
			voter.becomeLiar(NewProof(signed))
		}
		if m.servers[4].hasProof() {
			t.Error("the mirror accepts a certificate of another header of its epoch")
		}
	})
}

// A client takes a certificate that it cannot accept for a lie of the server that sent it.
func TestLyingRelayCannotMakeAServerPassOnAnInvalidCertificate(t *testing.T) {
	runMesh(t, 4, 1, func(m *testMesh) {
		mirror, checkpoint := m.servers[4], m.source.Current().Checkpoint()
		for _, voter := range m.servers[:4] {
			registerHandler(voter, MethodRelay, func(_ context.Context, _ signing.PublicKey, request certificateRequest) ([]byte, error) {
				signed := freshnesstest.CertifyNonce(m.archive, checkpoint, request.Nonce)
				if !request.hasNonce() {
					signed.NoncePath = nil
				}
				return signing.Encode(signed), nil
			})
		}
		if proof := mirror.FindProof(m.t.Context()); proof != nil {
			t.Errorf("the certificate for queries without a nonce has nonceRoot=%s", proof.NonceRoot)
		}
	})
	runMesh(t, 4, 1, func(m *testMesh) {
		for _, voter := range m.servers[:4] {
			registerHandler(voter, MethodRelay, func(_ context.Context, _ signing.PublicKey, request certificateRequest) ([]byte, error) {
				path := make(freshness.NoncePath, freshness.MaxNoncePathLength-1)
				signed := freshnesstest.CertifyNonce(m.archive, m.source.Current().Checkpoint(), path.ComputeRoot(request.Nonce))
				signed.NoncePath = append(path, signed.NoncePath...)
				return signing.Encode(signed), nil
			})
		}
		var requests sync.WaitGroup
		for range 3 {
			requests.Go(func() {
				if proof := m.servers[4].ProveNonce(m.t.Context(), freshness.NewNonce(), false); proof != nil && len(proof.NoncePath) > freshness.MaxNoncePathLength {
					t.Errorf("noncePathLength=%d exceeds %d", len(proof.NoncePath), freshness.MaxNoncePathLength)
				}
			})
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
	})
}

func TestNoncesShareOneCertificate(t *testing.T) {
	for _, voterCount := range []int{1, 7} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runMesh(t, voterCount, 3, func(m *testMesh) {
				const nonceCount = 300
				errs := make(chan error)
				for index := range nonceCount {
					go func() {
						nonce := freshness.NewNonce()
						proof := m.servers[index%len(m.servers)].ProveNonce(m.t.Context(), nonce, false)
						if proof == nil {
							errs <- fmt.Errorf("nonce %d has no certificate", index)
							return
						}
						parsed, err := freshness.ParseCertificate(proof.Encoded)
						if err == nil && (parsed.CheckNonce(nonce) != nil || parsed.CheckNonce(signing.Hash{1}) == nil) {
							err = fmt.Errorf("the certificate does not prove exactly nonce %d", index)
						} else if err == nil {
							err = parsed.Verify(m.archive.ID, m.source.Current().Checkpoint().VoterKeys)
						}
						errs <- err
					}()
				}
				for range nonceCount {
					if err := <-errs; err != nil {
						t.Error(err)
					}
				}
				if actual, limit := m.callCount.Load(), int64(8*len(m.servers)); actual > limit {
					t.Errorf("callCount=%d for %d nonces, expected at most %d", actual, nonceCount, limit)
				}
			})
		})
	}
}

func FuzzPeerRequests(f *testing.F) {
	f.Add(signing.Encode(signRequest{Statement: freshness.Statement{ExpiryUnixMilli: -1 << 63}}))
	f.Add(signing.Encode(certificateRequest{ExpiryUnixMilli: 1<<63 - 1}))
	f.Add(signing.Encode(certificateRequest{Nonce: signing.Hash{1}}))
	f.Add(signing.Encode(uint64(1 << 63)))
	f.Fuzz(func(t *testing.T, request []byte) {
		runMesh(t, 1, 1, func(m *testMesh) {
			for _, method := range []string{MethodSign, MethodCollect, MethodRelay, MethodAcknowledge} {
				startedAt := time.Now()
				_, _ = m.servers[1].Call(m.t.Context(), m.servers[0].key.Public(), method, request) // Any answer is valid.
				if elapsed := time.Since(startedAt); elapsed > waitCollectionTimeout+time.Second {
					t.Errorf("method=%s answers after %v", method, elapsed)
				}
			}
		})
	})
}
