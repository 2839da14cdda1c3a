package events

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// ViewDays is how far back the dashboard shows events and availability.
	ViewDays = 30
	// fetchTimeout is how long a page waits for the logs of other servers.
	fetchTimeout = 3 * time.Second
)

// Viewer merges this server's log with those of others, which cover the times at which it was down or cut off.
// Every field is required. It is safe for concurrent use.
type Viewer struct {
	Recorder   *Recorder
	Snapshot   func() *audit.Snapshot
	Policy     membership.Policy
	HTTPClient *http.Client

	mutex sync.Mutex
	// view is dropped when it expires, so a server whose pages nobody opens does not keep it.
	view *history.View
}

// FetchView returns the last [ViewDays]. The result is at most an attestation interval old.
func (v *Viewer) FetchView() *history.View {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.view == nil {
		snapshot := v.Snapshot()
		v.view = history.CollectView(history.Query{
			Servers: audit.DescribeServers(snapshot, snapshot.Servers...), Policy: v.Policy, First: v.Recorder.config.Self,
			Since: snapshot.Time.AddDate(0, 0, -ViewDays), Now: snapshot.Time, FetchLog: v.fetchLog,
		})
		time.AfterFunc(v.Policy.AttestationInterval, func() {
			v.mutex.Lock()
			defer v.mutex.Unlock()
			v.view = nil
		})
	}
	return v.view
}

func (v *Viewer) fetchLog(server report.Server, route string) ([]byte, error) {
	if server.ID == v.Recorder.config.Self {
		log, err := v.Recorder.getLog()
		return log.Encode(), err
	}
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	baseURL, urlErr := trustfile.ParseServerURL(server.PublicURL)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+route, nil)
	if err := errors.Join(urlErr, err); err != nil {
		return nil, err
	}
	response, err := v.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	return download.ReadResponse(response, history.MaxLogBytes)
}
