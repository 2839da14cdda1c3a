package metering

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	methodAuditRead = "usage.audit-read/1"
	// auditReadsPerInterval bounds what one operator retracts from one server in an audit interval. A failing audit has up to 12 reads.
	auditReadsPerInterval = 16
	// maxAuditReadBytes bounds the span of an audit's read.
	maxAuditReadBytes = content.MaxSpanSize
)

// auditRead tells a server, afterwards, that a read which it could not tell from a reader's was an audit.
type auditRead struct {
	ID content.ID `cbor:"1,keyasint"`
	// Path is empty for a read by hash.
	Path   string `cbor:"2,keyasint,omitempty"`
	Offset int64  `cbor:"3,keyasint"`
	Length int64  `cbor:"4,keyasint"`
}

// SendAuditRead makes server take back its count of a read. If the message is lost, the read stays counted.
func SendAuditRead(network transport.Network, server signing.PublicKey, id content.ID, path string, span content.Span) {
	network.Send(server, methodAuditRead, signing.Encode(auditRead{id, path, span.Offset, span.Length}))
}

// HandleAuditReads makes meter accept the messages of [SendAuditRead]. findOperator returns the operator of an active server.
func HandleAuditReads(network transport.Network, meter *Meter, auditInterval time.Duration, findOperator func(signing.PublicKey) (int, bool)) {
	var limiters sync.Map
	network.Handle(methodAuditRead, transport.Options{MaxBytes: 8 << 10}, func(_ context.Context, from signing.PublicKey, message []byte) ([]byte, error) {
		operator, isActive := findOperator(from)
		limiter, _ := limiters.LoadOrStore(operator, rate.NewLimiter(rate.Every(auditInterval/auditReadsPerInterval), auditReadsPerInterval))
		read, err := signing.Decode[auditRead](message)
		if err != nil || !isActive || uint64(read.Length) > maxAuditReadBytes || !limiter.(*rate.Limiter).Allow() {
			return nil, errors.Join(errors.New("the audit read is refused"), err)
		}
		if read.Path == "" {
			record, _, err := meter.config.Ledger.LookupID(read.ID)
			if err != nil {
				return nil, err
			}
			read.Path = record.Path
		}
		meter.counter.retract(read.Path, usage.CountSpan(read.Offset, read.Length))
		return nil, nil
	})
}
