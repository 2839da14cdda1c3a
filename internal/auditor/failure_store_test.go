package auditor

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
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
				encoded := signing.Encode([]storedFailure{{
					Server: m.servers[0].service.key, Outcome: attestation.OutcomeMisconduct, Expiry: attestation.EncodeExpiry(time.Now().Add(test.remaining)),
				}})
				if test.isDamaged {
					encoded = encoded[:len(encoded)-1]
				}
				if err := os.WriteFile(path, encoded, 0o600); err != nil {
					m.t.Fatal(err)
				}
				m.restartServer(1)
				time.Sleep(45 * time.Second)
				m.keepState(3*time.Minute, test.expected, 0)
				m.waitForState(2*time.Minute, audit.Verified, 0)
			})
		})
	}
}
