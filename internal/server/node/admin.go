package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
)

const adminHeaderTimeout = 10 * time.Second

// listenForAdmin binds the admin listener, and returns the function that serves it until its context ends.
func (n *node) listenForAdmin() (func(context.Context) error, error) {
	listener, err := openListener(context.Background(), "admin.listen", n.config.Admin.Listen)
	if err != nil {
		return nil, err
	}
	processMetrics := n.newProcessMetrics()
	routes := http.NewServeMux()
	routes.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		gatherers := prometheus.Gatherers{processMetrics}
		if s := n.services.Load(); s != nil {
			gatherers = append(gatherers, s.metrics)
		}
		promhttp.HandlerFor(gatherers, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(writer, request)
	})
	routes.HandleFunc("GET /healthz", n.handleProbe(func(nodeStatus Status) bool { return nodeStatus.State != stateStopped }))
	routes.HandleFunc("GET /readyz", n.handleProbe(Status.isReady))
	routes.HandleFunc("/debug/pprof/", pprof.Index)
	routes.HandleFunc("/debug/pprof/profile", pprof.Profile)
	routes.HandleFunc("/debug/pprof/trace", pprof.Trace)
	n.registerControlRoutes(routes)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: adminHeaderTimeout}
	return func(ctx context.Context) error {
		defer context.AfterFunc(ctx, func() { _ = server.Close() })()
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serve admin.listen=%s: %w", n.config.Admin.Listen, err)
		}
		return nil
	}, nil
}

func (n *node) handleProbe(isPassing func(Status) bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		nodeStatus, status := n.describeNodeStatus(), http.StatusOK
		if !isPassing(nodeStatus) {
			status = http.StatusServiceUnavailable
		}
		writeJSON(writer, status, nodeStatus)
	}
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_, _ = writer.Write(textfile.EncodeJSON(value)) // A failed write means that the client has gone.
}

// newProcessMetrics returns the metrics that exist even while the services are stopped.
func (n *node) newProcessMetrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	states := []string{stateStopped, stateCatchingUp, stateNotAdmitted}
	for _, state := range audit.ListStates() {
		states = append(states, string(state))
	}
	for _, state := range states {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mirrormesh_server_state", Help: "1 for this server's own state, 0 for the others.", ConstLabels: prometheus.Labels{"state": state},
		}, func() float64 {
			if n.describeNodeStatus().State == state {
				return 1
			}
			return 0
		})
	}
	return registry
}

// registerMetrics adds the metrics that no single service owns.
func (n *node) registerMetrics(s *Services) {
	registerGauge := func(name, help string, getValue func() float64) {
		promauto.With(s.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	registerGauge("mirrormesh_epoch", "The newest certified epoch.", func() float64 { return float64(s.Ledger.Current().Header.Epoch) })
	registerGauge("mirrormesh_files", "Live paths in the manifest.", func() float64 { return float64(s.Ledger.Current().Header.FileCount) })
	registerGauge("mirrormesh_epoch_age_seconds", "Mesh time since the newest certified epoch; 0 before the first.", func() float64 {
		if header := s.Ledger.Current().Header; header.Epoch > 0 {
			return s.Gossip.GetVoterTime().Sub(header.Time()).Seconds()
		}
		return 0
	})
	registerGauge("mirrormesh_halted", "1 if the server has halted because of another history or a recovery.", func() float64 {
		if s.Catchup.CheckHalted() != nil {
			return 1
		}
		return 0
	})
	registerGauge("mirrormesh_anchor_write_failed", "1 if the latest write of the anchor file failed.", func() float64 {
		if n.anchor.GetSaveError() != nil {
			return 1
		}
		return 0
	})
	if s.publicTLS.TLS == nil {
		return
	}
	registerGauge("mirrormesh_tls_certificate_expiry_timestamp_seconds", "When the public TLS certificate expires; 0 if there is none yet.",
		func() float64 { return float64(max(0, s.publicTLS.FindExpiry().Unix())) })
}
