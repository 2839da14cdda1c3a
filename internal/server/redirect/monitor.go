package redirect

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	checkInterval = time.Second
	// checkTimeout leaves time for a TLS handshake with a distant mirror.
	checkTimeout = 5 * time.Second
	// healthLifetime is how long after its last answer a silent mirror gets readers.
	healthLifetime      = 2 * time.Second
	maxCheckHeaderBytes = 16 << 10
	// One check in reconnectOdds closes its connection, so that the next one connects as a new reader does.
	reconnectOdds = 30
)

// newCheckClient returns a client that keeps a connection to every mirror.
func newCheckClient(guard *dialguard.Guard) *http.Client {
	return &http.Client{
		Transport: &http.Transport{
			Proxy: guard.FindProxy, DialContext: guard.WrapDialer(net.Dialer{}), ForceAttemptHTTP2: true,
			IdleConnTimeout: time.Minute, MaxResponseHeaderBytes: maxCheckHeaderBytes,
		},
		Timeout:       checkTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// monitor checks one mirror continuously, because no redirected reader reports a failure.
type monitor struct {
	// health is nil unless the last check succeeded.
	health atomic.Pointer[health]
	stop   context.CancelFunc
}

type health struct {
	load download.Load
	// remainingBytes is nil without a monthly cap.
	remainingBytes *int64
	// epoch is nil for a release that does not report it.
	epoch     *uint64
	roundTrip time.Duration
	expiresAt time.Time
}

func startMonitor(ctx context.Context, workers *sync.WaitGroup, checkClient *http.Client, url string) *monitor {
	ctx, stop := context.WithCancel(ctx)
	m := &monitor{stop: stop}
	workers.Go(func() {
		for delay := time.Duration(0); wakeup.Sleep(ctx, delay) == nil; delay = checkInterval - rand.N(checkInterval/8) {
			m.health.Store(checkHealth(ctx, checkClient, url))
		}
	})
	return m
}

// checkHealth returns nil for a mirror that is down or starting.
func checkHealth(ctx context.Context, checkClient *http.Client, url string) *health {
	var connection net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { connection = info.Conn }})
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url+protocol.EpochRoute, nil)
	if err != nil {
		return nil
	}
	request.Close = rand.N(reconnectOdds) == 0
	startedAt := time.Now()
	response, err := checkClient.Do(request)
	if err != nil {
		return nil
	}
	if response.Body.Close() != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	if response.TLS != nil && startedAt.After(response.TLS.PeerCertificates[0].NotAfter) {
		_ = connection.Close() // The mirror may have renewed its certificate since the handshake.
		return nil
	}
	result := &health{
		load:      download.ParseLoad(response.Header.Get(download.LoadHeader)),
		roundTrip: time.Since(startedAt), expiresAt: time.Now().Add(healthLifetime),
	}
	if remainder, err := strconv.ParseInt(response.Header.Get(download.RemainderHeader), 10, 64); err == nil {
		result.remainingBytes = &remainder
	}
	if epoch, err := strconv.ParseUint(response.Header.Get(download.EpochHeader), 10, 64); err == nil {
		result.epoch = &epoch
	}
	return result
}

// loadHealth returns nil unless the mirror is known to be up.
func (m *monitor) loadHealth(now time.Time) *health {
	if last := m.health.Load(); last != nil && now.Before(last.expiresAt) {
		return last
	}
	return nil
}
