package node

import (
	"context"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repairer"
)

// Options lets an embedding program decorate the interfaces between a node's services.
// Every field may be zero. The wrappers are called each time the services start.
type Options struct {
	// LogOutput replaces standard error.
	LogOutput io.Writer
	// Now replaces the local clock as the input of mesh time.
	Now func() time.Time
	// StopTimeout, unless it is 0, bounds the wait for the requests in progress after the context of Run has ended.
	StopTimeout time.Duration
	// PublicListen replaces public.listen, for a proxy that takes the configured address.
	PublicListen string
	// ObjectFileSystem and LedgerFileSystem replace the operating system's.
	ObjectFileSystem backend.FileSystem
	LedgerFileSystem vfs.FS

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
