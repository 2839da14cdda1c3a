package voter

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	invalidMessages, doubleVotes prometheus.Counter
	saveSeconds, submitSeconds   prometheus.Histogram
}

// newMetrics registers the metrics of s, unless registerer is nil.
func newMetrics(registerer prometheus.Registerer, s *Service) *metrics {
	const prefix = "mirrormesh_voter_"
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return getValue(s.Status()) })
	}
	addGauge("round", "Round of the epoch being decided.", func(status Status) float64 { return float64(status.Round) })
	addGauge("pending_changes", "Changes in the pool.", func(status Status) float64 { return float64(status.PendingCount) })
	addGauge("stalled", "1 if the next epoch is overdue or this server cannot vote in it.", func(status Status) float64 {
		if status.IsStalled {
			return 1
		}
		return 0
	})
	return &metrics{
		invalidMessages: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "invalid_messages_total", Help: "Epoch messages that no honest server sends."}),
		doubleVotes:     factory.NewCounter(prometheus.CounterOpts{Name: prefix + "double_votes_total", Help: "Double votes that this server detected."}),
		saveSeconds:     factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + "state_save_seconds", Help: "Time to sync the voting state."}),
		submitSeconds:   factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + "submit_seconds", Help: "Time from submitting a change to committing its epoch."}),
	}
}
