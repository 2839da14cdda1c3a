package transport

import (
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	links                        prometheus.Gauge
	sentBytes, receivedBytes     prometheus.Counter
	failedDials, droppedMessages prometheus.Counter
	payloadBytes, refusals       *prometheus.CounterVec
	unknownMethod                *method
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "mirrormesh_peer_" + name, Help: help}
	}
	m := &metrics{
		links:           factory.NewGauge(prometheus.GaugeOpts{Name: "mirrormesh_peer_links", Help: "Open peer links."}),
		sentBytes:       factory.NewCounter(describe("sent_bytes_total", "Bytes written to peer sockets, TLS included.")),
		receivedBytes:   factory.NewCounter(describe("received_bytes_total", "Bytes read from peer sockets, TLS included.")),
		failedDials:     factory.NewCounter(describe("failed_dials_total", "Dials that opened no link.")),
		droppedMessages: factory.NewCounter(describe("dropped_messages_total", "One-way messages that could not be queued.")),
		payloadBytes:    factory.NewCounterVec(describe("payload_bytes_total", "Bytes of requests and responses."), []string{"method", "direction"}),
		refusals:        factory.NewCounterVec(describe("refusals_total", "Inbound connections and requests that were refused."), []string{"reason"}),
	}
	m.unknownMethod = m.newMethod("unknown", Options{}, nil)
	return m
}

func (m *metrics) newMethod(name string, options Options, handler Handler) *method {
	return &method{
		options: options, handler: handler,
		sentBytes: m.payloadBytes.WithLabelValues(name, "sent"), receivedBytes: m.payloadBytes.WithLabelValues(name, "received"),
	}
}

type countingConnection struct {
	net.Conn
	metrics *metrics
}

func (c countingConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.metrics.receivedBytes.Add(float64(byteCount))
	return byteCount, err
}

func (c countingConnection) Write(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Write(buffer)
	c.metrics.sentBytes.Add(float64(byteCount))
	return byteCount, err
}
