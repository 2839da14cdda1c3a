package redirect

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (s *Selector) registerMetrics() {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("mirrormesh_redirect_", s.config.Metrics))
	s.redirects = factory.NewCounterVec(prometheus.CounterOpts{Name: "responses_total", Help: "Redirects, by the reader's and the mirror's region."},
		[]string{"reader_region", "mirror_region"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "usable_mirrors", Help: "Verified mirrors that pass their health checks."},
		func() float64 { return float64(s.countUsableMirrors()) })
}

func (s *Selector) countUsableMirrors() (count int) {
	now := time.Now()
	current, err := s.loadView(now)
	if err != nil {
		return 0
	}
	choice := selection{view: current, now: now, requiresHTTPS: s.config.RequiresHTTPS || current.requiresHTTPS, acceptsSaturated: true}
	for index := range current.mirrors {
		if choice.offerMirror(&current.mirrors[index]) {
			count++
		}
	}
	return count
}

// CheckReady returns an error while no reader can be redirected.
func (s *Selector) CheckReady() error {
	switch {
	case s.archiveFile.Load() == nil:
		return errNoView
	case s.countUsableMirrors() == 0:
		return errNoMirror
	}
	return nil
}
