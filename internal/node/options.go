package node

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/repairer"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transport"
)

// Options lets an embedding program decorate the interfaces between a node's services.
// Every field may be nil. The wrappers are called each time the services start.
type Options struct {
	// LogOutput replaces standard error.
	LogOutput io.Writer
	// Now replaces the local clock as the input of mesh time.
	Now func() time.Time

	WrapPeerListener     func(net.Listener) net.Listener
	WrapNetwork          func(transport.Network) transport.Network
	WrapAuditedHoldings  func(auditor.Holdings) auditor.Holdings
	WrapAuditorGossip    func(auditor.Gossip) auditor.Gossip
	WrapRepairedHoldings func(repairer.Holdings) repairer.Holdings
	// OnStart is called when the services exist and before they run. ctx ends when they stop.
	OnStart func(ctx context.Context, services *Services)
}

func applyWrapper[T any](wrap func(T) T, value T) T {
	if wrap == nil {
		return value
	}
	return wrap(value)
}
