// Package mount presents a [client.Snapshot] as a read-only FUSE file system.
//
// Invariants: every byte that the kernel receives has been verified, and ENOENT means that the epoch provably lacks
// the path. The snapshot never changes, so the kernel keeps pages, attributes and listings until a file is retired.
package mount

import (
	"errors"
	"log/slog"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

// ErrUnsupported means that this machine or user cannot mount a FUSE file system. Its wrapper names the remedy.
var ErrUnsupported = errors.New("FUSE is unavailable")

// Config configures [Serve]. Every pointer is required.
type Config struct {
	Archive *client.Client
	// Cache is of Archive, and has opened Snapshot for Directory.
	Cache      *client.Cache
	Snapshot   *client.Snapshot
	Directory  string
	MountPoint string
	// AllowsOtherUsers lets every user of the machine read the mount.
	AllowsOtherUsers bool
	// OutageTimeout is how long a request is repeated while no mirror answers it.
	OutageTimeout time.Duration
	// WaitsForNames exempts lookups and listings from OutageTimeout. Programs take their errors for absence.
	WaitsForNames bool
	// PollInterval is the time between two checks for retired files. It must be positive.
	PollInterval time.Duration
	// Logger receives the cause of each I/O error, which errno cannot carry.
	Logger *slog.Logger
	// OnMounted is called once the mount answers requests. An error unmounts it.
	OnMounted func() error
}
