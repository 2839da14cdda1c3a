package publish

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// fixedAnswer is a transport that answers every request alike.
type fixedAnswer struct {
	status int
	body   string
}

func (a fixedAnswer) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.WriteHeader(a.status)
	_, err := io.WriteString(recorder, a.body)
	return recorder.Result(), err
}

func TestFileIsMissingOnlyIfEveryActiveServerReportsNoOfflineDisk(t *testing.T) {
	for name, test := range map[string]struct {
		answer    fixedAnswer
		isRefused bool
	}{
		"no offline disk": {fixedAnswer{http.StatusOK, `{"epoch": 5}`}, false},
		"offline disk":    {fixedAnswer{http.StatusOK, `{"epoch": 5, "offline_disk_count": 1}`}, true},
		"earlier release": {fixedAnswer{http.StatusNotFound, `{"epoch": 5}`}, true},
		"truncated":       {fixedAnswer{http.StatusOK, `{"epoch": 5`}, true},
	} {
		report := fetchLostEpochs(t.Context(), &http.Client{Transport: test.answer}, "http://mirror.test")
		err := checkOfflineDisks([]*serverReport{{report, membership.Server{State: membership.ServerActive}}}, "lost")
		require.Equal(t, name, errors.Is(err, model.ErrUnavailable), test.isRefused)
	}
}
