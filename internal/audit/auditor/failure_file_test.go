package auditor

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestStoredFailureAppliesOnlyIfIntactAndWithinItsLifetime(t *testing.T) {
	for name, test := range map[string]struct {
		remaining time.Duration
		isDamaged bool
		expected  audit.State
	}{
		"in force":          {5 * time.Minute, false, audit.Unverified},
		"damaged":           {5 * time.Minute, true, audit.Verified},
		"from an old disk":  {-time.Second, false, audit.Verified},
		"from a fast clock": {5 * time.Hour, false, audit.Verified},
	} {
		t.Run(name, func(t *testing.T) {
			runMesh(t, 2, func(m *testMesh) {
				path := filepath.Join(m.servers[1].dataDirectory, failureFileName)
				if _, err := os.Stat(path); err == nil {
					m.t.Errorf("%s exists in a mesh without a failure", failureFileName)
				}
				encoded := signing.Encode([]violation.Failure{{
					Server: m.servers[0].service.key, Outcome: attestation.OutcomeProtocolViolation, Expiry: attestation.EncodeExpiry(time.Now().Add(test.remaining)),
				}})
				if test.isDamaged {
					encoded = encoded[:len(encoded)-1]
				}
				require.NoError(m.t, os.WriteFile(path, encoded, 0o600))
				m.restartServer(1)
				time.Sleep(45 * time.Second)
				m.keepState(3*time.Minute, test.expected, 0)
				m.waitForState(2*time.Minute, audit.Verified, 0)
			})
		})
	}
}

// storeFailure records a failure of server that expires after remaining, runs writeFailures at now,
// and returns the failures on disk.
func storeFailure(t *testing.T, s *Service, server byte, remaining time.Duration, now time.Time) []violation.Failure {
	t.Helper()
	s.violations.Store.Add(violation.Failure{
		Server: signing.PublicKey{server}, Outcome: attestation.OutcomeProtocolViolation, Expiry: attestation.EncodeExpiry(s.config.Gossip.Now().Add(remaining)),
	})
	s.writeFailures(t.Context(), now)
	s.workers.Wait()
	store, loadErr := loadFailures(s.config.DataDirectory)
	failures, err := signing.Decode[[]violation.Failure](store.Encode())
	if err != nil || loadErr != nil {
		t.Fatal(loadErr, err)
	}
	slices.SortFunc(failures, func(a, b violation.Failure) int { return bytes.Compare(a.Server[:], b.Server[:]) })
	return failures
}

func TestNewFailureIsWrittenAtOnceAndAnExtensionAfterAnAuditInterval(t *testing.T) {
	s, now := newIdleServer(t).service, time.Now()
	s.config.DataDirectory = t.TempDir()
	storeFailure(t, s, 1, time.Minute, now)
	before := storeFailure(t, s, 2, time.Minute, now)
	if len(before) != 2 {
		t.Errorf("failureCount=%d on disk, expected 2", len(before))
	}
	if actual := storeFailure(t, s, 2, 5*time.Minute, now); !reflect.DeepEqual(actual, before) {
		t.Error("an extension was written within the audit interval")
	}
	if actual := storeFailure(t, s, 2, time.Minute, now.Add(s.config.Policy.AuditInterval)); reflect.DeepEqual(actual, before) {
		t.Error("an extension was not written after the audit interval")
	}
}

func TestFailedWriteOfFailuresIsRetried(t *testing.T) {
	s, now := newIdleServer(t).service, time.Now()
	s.config.DataDirectory = filepath.Join(t.TempDir(), "absent")
	if stored := storeFailure(t, s, 1, 5*time.Minute, now); len(stored) != 0 {
		t.Fatalf("failureCount=%d in a directory that does not exist", len(stored))
	}
	require.NoError(t, os.Mkdir(s.config.DataDirectory, 0o700))
	if stored := storeFailure(t, s, 1, time.Minute, now.Add(s.config.Policy.AuditInterval)); len(stored) != 1 {
		t.Errorf("failureCount=%d on disk after the retry, expected 1", len(stored))
	}
}
