package certifier

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// signsUnstored reports whether s signs a statement with the longest lifetime for header, while it is storing that.
func (s *testServer) signsUnstored(header certificate.Header) bool {
	s.storing.Store(&header)
	statement := freshness.Statement{HeaderHash: header.Hash(), ExpiryUnixMilli: time.Now().Add(freshness.Lifetime).UnixMilli()}
	response, _ := s.Signer.signStatement(s.mesh.t.Context(), s.key.Public(), signRequest{header.Epoch, statement}) // A refusal has no signature.
	return response.Signature != nil
}

func TestUnstoredStatementFollowsTheRulesOfTheLedger(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(voter *testServer, header *certificate.Header)
		expected bool
	}{
		"no rule applies": {func(*testServer, *certificate.Header) {}, true},
		"halted":          {func(voter *testServer, _ *certificate.Header) { voter.isHalted.Store(true) }, false},
		"during Restart":  {func(voter *testServer, _ *certificate.Header) { voter.Signer.OnRestart(0) }, false},
		"old disk":        {func(voter *testServer, header *certificate.Header) { voter.Signer.OnRestart(header.Epoch + 2) }, false},
		"other voters":    {func(_ *testServer, header *certificate.Header) { header.NextVoterSetHash[0]++ }, false},
		"other recovery":  {func(_ *testServer, header *certificate.Header) { header.RecordHash[0]++ }, false},
		"locked change of voters": {func(voter *testServer, header *certificate.Header) {
			locked := *header
			locked.Epoch++
			locked.NextVoterSetHash[0]++
			voter.Signer.OnLock(locked)
		}, false},
	} {
		runMesh(t, 4, 0, func(m *testMesh) {
			next, _ := m.source.Certify()
			test.prepare(m.servers[0], &next.Header)
			if actual := m.servers[0].signsUnstored(next.Header); actual != test.expected {
				m.t.Errorf("%s: isSigned=%t, expected %t", name, actual, test.expected)
			}
		})
	}
}

func TestAcknowledgementOutlastsAnUnstoredStatement(t *testing.T) {
	runMesh(t, 4, 0, func(m *testMesh) {
		voter := m.servers[0]
		next, _ := m.source.Certify()
		require.Equal(m.t, "isSigned", voter.signsUnstored(next.Header), true)
		signedAt := time.Now()
		m.source.Advance()
		epoch := m.source.Advance().Header.Epoch
		response, err := voter.Signer.acknowledgeEpoch(m.t.Context(), voter.key.Public(), epoch)
		require.NoError(m.t, err)
		actual, expected := time.Since(signedAt)+time.Duration(response.WaitMilli)*time.Millisecond, freshness.Lifetime+freshness.ClockMargin
		if actual+time.Millisecond < expected { // The expiry is rounded down to a millisecond.
			m.t.Errorf("the wait ends %v after the statement, expected at least %v", actual, expected)
		}
	})
}
