// Package certifier signs, collects and distributes freshness certificates, and the waits of commands.
//
// Invariant: a server makes the same peer calls for any number of reads without a nonce, and no more of them
// while it has no certificate. It verifies and encodes each certificate once.
// docs/design/freshness.md has the design.
package certifier

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// The peer methods. docs/design/formats/freshness.md describes them.
const (
	MethodSign        = "freshness.sign/1"        // signRequest -> signResponse
	MethodCollect     = "freshness.collect/1"     // certificateRequest -> freshness.Certificate
	MethodRelay       = "freshness.relay/1"       // The same
	MethodAcknowledge = "freshness.acknowledge/1" // epoch -> acknowledgeResponse
)

const (
	// slotDuration is the interval between the expiries of two certificates.
	slotDuration    = time.Second
	maxRequestBytes = 256
)

// Config holds the dependencies of a [Service]. Only FindUnstoredHeader and Metrics are optional. No callback may block.
type Config struct {
	Key     signing.PrivateKey
	Ledger  *ledger.Ledger
	Network transport.Network
	// ReadClock returns bounds of the voters' time. Signers use the earliest, and verifiers the latest.
	ReadClock func() (earliest, latest time.Time)
	// NotifyEpoch reports that peer claims to hold a later epoch than the ledger.
	NotifyEpoch func(peer signing.PublicKey, epoch uint64)
	// FindUnstoredHeader returns a verified header that takes long to reach the ledger, and since when that is behind.
	FindUnstoredHeader func() (header certificate.Header, behindSince time.Time, ok bool)
	// CheckHalted returns an error while another history may replace the ledger. The server then signs
	// nothing, and has no certificate.
	CheckHalted func() error
	// AuditInterval is that of the policy.
	AuditInterval time.Duration
	Metrics       prometheus.Registerer
}

func (c Config) hasSoleSigner() bool { return freshness.HasSoleSigner(len(c.Ledger.Current().Voters)) }

// findUnstoredHeader returns a header after state that its voters may sign in its place. A sole signer has no
// quorum that a slow store could divide.
func (c Config) findUnstoredHeader(state *ledger.State) (certificate.Header, bool) {
	header, _, ok := c.FindUnstoredHeader()
	return header, ok && header.Epoch > state.Header.Epoch && !freshness.HasSoleSigner(len(state.Voters)) &&
		header.NextVoterSetHash == state.Header.NextVoterSetHash && header.RecordHash == state.Header.RecordHash
}

// Service is one server's part in freshness certificates. It is safe for concurrent use.
type Service struct {
	// Signer must observe the server's voter.
	Signer *Signer
	*Holder
	*WaitCollector

	tasks *taskGroup
}

// New registers the peer handlers, which serve at once.
func New(config Config) *Service {
	if config.FindUnstoredHeader == nil {
		config.FindUnstoredHeader = func() (_ certificate.Header, _ time.Time, ok bool) { return }
	}
	tasks := newTaskGroup()
	signer, collector, fetcher := newSigner(config), newCollector(config, tasks), newFetcher(config, tasks)
	collector.source.relaySource, fetcher.source.relaySource = fetcher.source, fetcher.source
	registerHandler(config.Network, MethodSign, signer.signStatement)
	registerHandler(config.Network, MethodAcknowledge, signer.acknowledgeEpoch)
	registerHandler(config.Network, MethodCollect, collector.source.serveRequest)
	registerHandler(config.Network, MethodRelay, fetcher.source.serveRequest)
	return &Service{Signer: signer, Holder: newHolder(config, tasks, fetcher), WaitCollector: &WaitCollector{config: config, tasks: tasks}, tasks: tasks}
}

// Run renews the certificate while there are reads. It returns once ctx and all of the service's goroutines have ended.
func (s *Service) Run(ctx context.Context) error {
	s.tasks.start(s.Signer.watchLedger)
	s.tasks.start(s.renewOnDemand)
	<-ctx.Done()
	s.tasks.stop()
	return nil
}

// computeSlotExpiry returns the expiry, in Unix milliseconds, of the certificates of the slot that contains now.
func computeSlotExpiry(now time.Time) int64 {
	return now.Truncate(slotDuration).Add(freshness.Lifetime).UnixMilli()
}

// computeSlotDelay returns the time from now to the start of the slot that has expiryUnixMilli.
func computeSlotDelay(now time.Time, expiryUnixMilli int64) time.Duration {
	return time.UnixMilli(expiryUnixMilli).Add(-freshness.Lifetime).Sub(now)
}

func registerHandler[Request, Response any](network transport.Network, method string, serve func(context.Context, signing.PublicKey, Request) (Response, error)) {
	options := transport.Options{MaxBytes: maxRequestBytes, Priority: transport.PriorityHigh}
	network.Handle(method, options, func(ctx context.Context, from signing.PublicKey, encoded []byte) ([]byte, error) {
		request, err := signing.Decode[Request](encoded)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", method, err)
		}
		response, err := serve(ctx, from, request)
		if encodedResponse, isEncoded := any(response).([]byte); isEncoded || err != nil {
			return encodedResponse, err
		}
		return signing.Encode(response), nil
	})
}
