package auditor

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

type metrics struct {
	audits                                       *prometheus.CounterVec
	attestations, answeredSamples, witnessTrials prometheus.Counter
}

// newMetrics registers nothing if registerer is nil.
func newMetrics(registerer prometheus.Registerer, s *Service) *metrics {
	factory := promauto.With(registerer)
	for _, state := range audit.ListStates() {
		labels := prometheus.Labels{"state": string(state)}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mirrormesh_servers", Help: "Servers in each state, as this server sees them.", ConstLabels: labels,
		}, func() (count float64) {
			for _, status := range s.Snapshot().Servers {
				if status.State == state {
					count++
				}
			}
			return count
		})
	}
	return &metrics{
		audits: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mirrormesh_audits_total", Help: "Audits of other servers, by outcome.",
		}, []string{"outcome"}),
		attestations: factory.NewCounter(prometheus.CounterOpts{
			Name: "mirrormesh_attestations_signed_total", Help: "Attestations that this server signed.",
		}),
		witnessTrials: factory.NewCounter(prometheus.CounterOpts{
			Name: "mirrormesh_audit_witness_trials_total", Help: "Tests of whether another server fetches the chunks that it is challenged for.",
		}),
		answeredSamples: factory.NewCounter(prometheus.CounterOpts{
			Name: "mirrormesh_audit_samples_answered_total", Help: "Samples in the responses that this server signed.",
		}),
	}
}
