package gossip

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	newAttestations, duplicateAttestations, lateAttestations, invalidAttestations prometheus.Counter
	exchanges, failedExchanges, newReports, invalidReports                        prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, service *Service) *metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: "mirrormesh_gossip_" + name, Help: help}, []string{"result"})
	}
	attestations := newCounters("attestations_total", "Attestations received from peers.")
	exchanges := newCounters("exchanges_total", "Digest exchanges that this server started.")
	reports := newCounters("reports_total", "Evidence, vote conflicts and audit losses received.")
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mirrormesh_clock_offset_seconds", Help: "Mesh time minus the local clock."},
		func() float64 { return service.ClockOffset().Seconds() })
	return &metrics{
		newAttestations: attestations.WithLabelValues("new"), duplicateAttestations: attestations.WithLabelValues("duplicate"),
		lateAttestations: attestations.WithLabelValues("late"), invalidAttestations: attestations.WithLabelValues("invalid"),
		exchanges: exchanges.WithLabelValues("completed"), failedExchanges: exchanges.WithLabelValues("failed"),
		newReports: reports.WithLabelValues("new"), invalidReports: reports.WithLabelValues("invalid"),
	}
}
