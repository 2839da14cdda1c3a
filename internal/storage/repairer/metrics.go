package repairer

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The values of the label and log attribute "kind".
const (
	kindEmergency = "emergency"
	kindRoutine   = "routine"
)

type metrics struct {
	startedShards                                              *prometheus.CounterVec
	failedShards, releasedShards, fetchedObjects, fetchedBytes prometheus.Counter
	assignedShards                                             prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer, service *Service) *metrics {
	factory := promauto.With(registerer)
	describeCounter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "mirrormesh_repair_" + name, Help: help}
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mirrormesh_files_at_risk", Help: "Files with no more audited holders than the repair threshold; 0 while this server waits for verdicts after its start."},
		func() float64 {
			if report := service.Status(); !report.IsStarting {
				return float64(report.AtRiskFileCount)
			}
			return 0
		})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mirrormesh_repair_queued_shards", Help: "Shards that this server has yet to complete."},
		func() float64 { return float64(service.queue.countTasks()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mirrormesh_repair_oldest_seconds", Help: "Age of the oldest shard that this server has yet to complete."},
		func() float64 { return service.queue.measureOldest().Seconds() })
	m := &metrics{
		startedShards:  factory.NewCounterVec(describeCounter("started_total", "Shards that this server started to pull."), []string{"kind"}),
		failedShards:   factory.NewCounter(describeCounter("failed_total", "Attempts that left a shard incomplete.")),
		releasedShards: factory.NewCounter(describeCounter("released_total", "Surplus shards that were retracted and became a cache.")),
		fetchedObjects: factory.NewCounter(describeCounter("fetched_objects_total", "Objects fetched from other servers.")),
		fetchedBytes:   factory.NewCounter(describeCounter("fetched_bytes_total", "Verified bytes fetched from other servers.")),
		assignedShards: factory.NewGauge(prometheus.GaugeOpts{Name: "mirrormesh_repair_assigned_shards", Help: "Shards that this server must hold."}),
	}
	m.startedShards.WithLabelValues(kindEmergency)
	m.startedShards.WithLabelValues(kindRoutine)
	return m
}

func (q *queue) measureOldest() (age time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, t := range q.tasks {
		age = max(age, time.Since(t.queuedAt))
	}
	return age
}

func (q *queue) countTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}
