package holdings

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

type metrics struct {
	storedObjects, storedBytes, damagedObjects, deletedObjects, evictedObjects prometheus.Counter
}

func (s *Service) registerGauges() {
	factory := promauto.With(s.config.Metrics)
	addGauge := func(name, help string, read func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mirrormesh_storage_" + name, Help: help}, func() float64 { return float64(read()) })
	}
	addFlag := func(name, help string, read func() bool) {
		addGauge(name, help, func() int64 {
			if read() {
				return 1
			}
			return 0
		})
	}
	addGauge("used_bytes", "Space of objects, trees, pins and temporary files.", func() int64 { return s.Usage().UsedBytes })
	addGauge("available_bytes", "Space that the quota and the disk still allow.", func() int64 { return s.Usage().AvailableBytes })
	addGauge("quota_bytes", "The configured quota, or 0.", func() int64 { return s.config.QuotaBytes })
	addGauge("claimed_shards", "Shards in the inventory.", func() int64 { return int64(len(s.listShards(isClaimed))) })
	addGauge("incomplete_shards", "Assigned or claimed shards that lack objects.", func() int64 { return int64(len(s.IncompleteShards())) })
	addGauge("oversized_shards", "Shards with a file that exceeds the available space.", func() int64 { return int64(len(s.listShards(hasOversized))) })
	addGauge("inventory_epoch", "The epoch of the inventory.", func() int64 { return int64(s.Inventory().Epoch) })
	addGauge("pins", "Unexpired pins.", func() int64 { return int64(s.store.PinCount()) })
	if s.config.Metrics != nil {
		s.config.Metrics.MustRegister(diskCollector{s.Disks()})
	}
	addFlag("full", "1 if the server takes no further objects.", s.IsFull)
	addFlag("draining", "1 if the server is draining.", s.IsDraining)
	addFlag("scrubbing", "1 during a full-speed scrub.", s.IsScrubbing)
}

func newMetrics(registerer prometheus.Registerer) metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "mirrormesh_storage_" + name, Help: help})
	}
	return metrics{
		storedObjects:  newCounter("written_objects_total", "Objects stored by uploads and repairs."),
		storedBytes:    newCounter("written_bytes_total", "Bytes stored by uploads and repairs."),
		damagedObjects: newCounter("damaged_objects_total", "Stored files that were unreadable or had other bytes."),
		deletedObjects: newCounter("deleted_objects_total", "Orphaned, retired and surplus objects deleted."),
		evictedObjects: newCounter("evicted_objects_total", "Surplus objects deleted."),
	}
}

var (
	diskState          = prometheus.NewDesc("mirrormesh_storage_disk_state", "1 for the state of each disk.", []string{"directory", "state"}, nil)
	diskUsedBytes      = prometheus.NewDesc("mirrormesh_storage_disk_used_bytes", "Space in use on each disk.", []string{"directory"}, nil)
	diskAvailableBytes = prometheus.NewDesc("mirrormesh_storage_disk_available_bytes", "Space that each disk still takes.", []string{"directory"}, nil)
)

// diskCollector has series for the disks that are configured now.
type diskCollector struct{ disks *objectstore.DiskSet }

func (c diskCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c diskCollector) Collect(samples chan<- prometheus.Metric) {
	for _, disk := range c.disks.List() {
		directory := strings.ToValidUTF8(disk.Directory, "?")
		samples <- prometheus.MustNewConstMetric(diskState, prometheus.GaugeValue, 1, directory, string(disk.State))
		samples <- prometheus.MustNewConstMetric(diskUsedBytes, prometheus.GaugeValue, float64(disk.UsedBytes), directory)
		samples <- prometheus.MustNewConstMetric(diskAvailableBytes, prometheus.GaugeValue, float64(disk.AvailableBytes), directory)
	}
}
