package gateway

import (
	"errors"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	// objectBytes went to verifying clients, diskBytes and cacheBytes to plain ones. holderBytes were fetched.
	objectBytes, diskBytes, holderBytes, cacheBytes prometheus.Counter
	abortedResponses, damagedReads                  prometheus.Counter
	refusals                                        *prometheus.CounterVec
}

func newMetrics(config Config, readCacheBytes func() int64) (*metrics, error) {
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "mirrormesh", Subsystem: "gateway", Name: name, Help: help}
	}
	readBytes := prometheus.NewCounterVec(describe("read_bytes_total", "File bytes read for clients, by source."), []string{"source"})
	m := &metrics{
		objectBytes:      readBytes.WithLabelValues("object"),
		diskBytes:        readBytes.WithLabelValues("disk"),
		holderBytes:      readBytes.WithLabelValues("holder"),
		cacheBytes:       readBytes.WithLabelValues("cache"),
		abortedResponses: prometheus.NewCounter(describe("aborted_responses_total", "Responses cut short because no source had the next bytes.")),
		damagedReads:     prometheus.NewCounter(describe("damaged_reads_total", "Reads of a local copy that failed verification.")),
		refusals:         prometheus.NewCounterVec(describe("refusals_total", "Responses with an error status."), []string{"status"}),
	}
	cacheUsage := prometheus.NewGaugeFunc(prometheus.GaugeOpts(describe("cache_bytes", "Disk and memory in cached pieces.")),
		func() float64 { return float64(readCacheBytes()) })
	monthBytes := prometheus.NewGaugeFunc(prometheus.GaugeOpts(describe("month_bytes", "Bytes counted against the monthly cap.")),
		func() float64 { return float64(config.Bandwidth.MonthlyBytes()) })
	collectors := []prometheus.Collector{readBytes, monthBytes, cacheUsage, m.abortedResponses, m.damagedReads, m.refusals}
	var err error
	if config.Metrics != nil {
		for _, collector := range collectors {
			err = errors.Join(err, config.Metrics.Register(collector))
		}
	}
	return m, err
}

func (m *metrics) countRefusal(status int) { m.refusals.WithLabelValues(strconv.Itoa(status)).Inc() }
