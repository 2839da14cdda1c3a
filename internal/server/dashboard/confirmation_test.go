package dashboard

import (
	"errors"
	"net/http"
	"testing"
)

func TestMissingPathIsReportedOnlyInAConfirmedEpoch(t *testing.T) {
	f, target := newFixture(t, 4, 8), pathPrefix+"/dashboard/files?path=saved"
	f.fetchPage(t, target, http.StatusNotFound)
	f.confirmLedger = func() error { return errors.New("too few voters") }
	f.fetchPage(t, target, http.StatusServiceUnavailable)
	f.confirmLedger = func() error {
		f.ledger.Publish(map[string][]byte{"saved": {1}})
		return nil
	}
	f.fetchPage(t, target, http.StatusOK)
}
