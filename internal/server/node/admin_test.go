package node

import (
	"errors"
	"os"
	"testing"
)

func TestMetricReportsAnUnwritableAnchor(t *testing.T) {
	t.Parallel()
	m, _ := createUsedMachine(t)
	m.require(errors.Join(os.RemoveAll(m.joinPath("anchor")), os.Symlink("absent", m.joinPath("anchor"))))
	running := m.start(Options{})
	hasValue := func(expected float64) bool {
		s := running.services.Load()
		if s == nil {
			return false
		}
		families, err := s.metrics.Gather()
		m.require(err)
		for _, family := range families {
			if family.GetName() == "mirrormesh_anchor_write_failed" {
				return family.GetMetric()[0].GetGauge().GetValue() == expected
			}
		}
		return false
	}
	m.waitUntil("the gauge is 1", func() bool { return hasValue(1) })
	m.require(os.Mkdir(m.joinPath("absent"), 0o755))
	m.waitUntil("the gauge is 0", func() bool { return hasValue(0) })
}
