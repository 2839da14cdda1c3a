// Package lookup defines how the gateway's packages find files: the Catalog, which package catalog implements.
package lookup

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

var (
	// ErrNotFound is wrapped by a Catalog's error for an unknown reference or epoch.
	ErrNotFound = errors.New("not found")
	// ErrRetired is wrapped by a Catalog's error for a retired file or directory.
	ErrRetired = errors.New("retired")
	// ErrIsDirectory is wrapped by a Catalog's error for a path that has files below it.
	ErrIsDirectory = errors.New("is a directory")
	// ErrUnknownRetirements is wrapped by the error of a List that would succeed without MinManifestEpoch.
	ErrUnknownRetirements = errors.New("the retirements of later epochs are unknown")
)

// IsMiss reports whether err says that a reference names no readable file.
func IsMiss(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrRetired) || errors.Is(err, ErrIsDirectory)
}

// FindStatus returns the HTTP status of this package's sentinel in err, or 0 if it has none.
func FindStatus(err error) int {
	switch {
	case errors.Is(err, ErrMalformedVersion):
		return http.StatusBadRequest
	case errors.Is(err, ErrNotFound), errors.Is(err, ErrIsDirectory):
		return http.StatusNotFound
	case errors.Is(err, ErrRetired):
		return http.StatusGone
	}
	return 0
}

// ConvertUnconfirmedNotFound turns a miss into an error that means "unavailable for now", unless epoch
// was requested and is at most knownEpoch. It is for a server that cannot rule out a later epoch.
func ConvertUnconfirmedNotFound(err error, epoch, knownEpoch uint64) error {
	if !IsMiss(err) || epoch <= knownEpoch {
		return err
	}
	return publicerror.Errorf("this server %s to know of epochs after %d: %s", protocol.UnconfirmedText, knownEpoch, err.Error())
}

// LatestEpoch selects the newest manifest.
const LatestEpoch = math.MaxUint64

// ReferenceKind says how a Reference names a file.
type ReferenceKind uint8

// The kinds of Reference.
const (
	ByPath ReferenceKind = iota
	ByBLAKE3
	BySHA256
)

// Reference names a file by Path as of Epoch, or by Hash.
type Reference struct {
	Kind  ReferenceKind
	Path  string
	Epoch uint64
	Hash  signing.Hash
}

// File is a live manifest entry. For a hash, Path is one of its paths, or empty.
type File struct {
	Path         string
	Object       content.Object
	AddedEpoch   uint64
	ModifiedUnix int64
	// AddedUnix is the time of AddedEpoch, or 0 if that precedes format 4.
	AddedUnix int64
	// IsRetired is set only in a listing of a past epoch, or among the versions of a path.
	IsRetired bool
	// IsUnconfirmed means that no freshness certificate covers the epoch of the lookup.
	IsUnconfirmed bool
	// SupersededEpoch, if not 0, has replaced or deleted the path. Only a HolderReader sets it.
	SupersededEpoch uint64
}

// ListEntry is a file or a subdirectory.
type ListEntry struct {
	// Name is relative to the listed directory, and has no trailing slash.
	Name        string
	IsDirectory bool
	// File is zero for a subdirectory.
	File File
}

// ListQuery selects the entries of a directory as of Epoch.
type ListQuery struct {
	// Directory has no trailing slash, and is "" for the root.
	Directory string
	Epoch     uint64
	// MinManifestEpoch is the epoch up to which the entries must show retirements.
	MinManifestEpoch uint64
	// AfterName excludes the names up to it. A subdirectory sorts as its name with a trailing slash.
	AfterName string
	// IsRecursive selects the files at every depth instead of the children.
	IsRecursive bool
	// BatchSize, if positive, suggests how many entries to read at one time.
	BatchSize int
}

// Catalog is the verified manifest and the holder map. An error that wraps none
// of this package's sentinels means that the answer is unavailable for now.
type Catalog interface {
	// Resolve reports a miss in the newest epoch only if that epoch is fresh. It never takes an epoch for the newest if it knows of a later one.
	Resolve(ctx context.Context, reference Reference) (File, error)
	// RefreshEpoch asks other servers, and returns the newest epoch that they prove.
	RefreshEpoch(ctx context.Context) (uint64, error)
	// ConfirmEpoch returns the epoch in which to answer now. isConfirmed is set if a freshness certificate covers it.
	// It waits for an epoch that is known to exist, unless it has selectedEpoch, which may be LatestEpoch.
	ConfirmEpoch(ctx context.Context, selectedEpoch uint64) (epoch uint64, isConfirmed bool, err error)
	// List visits entries in byte order until visit returns an error. An unknown directory has none.
	// A directory that has only retired files is ErrRetired, unless query.AfterName is set.
	List(ctx context.Context, query ListQuery, visit func(ListEntry) error) error
	// ScanVersions visits the versions of file.Path that were added after afterEpoch, oldest first
	// and retired ones included, up to file itself.
	ScanVersions(ctx context.Context, file File, afterEpoch uint64, visit func(File)) error
	// FindAddress returns the archive's certified address, or "" if it has none.
	FindAddress(ctx context.Context) (string, error)
	// Mirrors returns the servers that may hold file. The caller owns the result.
	Mirrors(ctx context.Context, file File) ([]download.Mirror, error)
}

// Replica is a Catalog with a manifest on its own disk. Only a Gateway with a
// Replica serves verifying clients.
type Replica interface {
	Catalog
	// DescribeLink returns the region and link rate of this server.
	DescribeLink() protocol.Link
	// ResolveLocally is Resolve without a freshness certificate, and without a wait for the ledger. It also
	// returns the epoch of its answer.
	ResolveLocally(reference Reference) (File, uint64, error)
	// IsStaged reports whether the holders must store an object that no reader can find.
	IsStaged(id content.ID) bool
}

// HolderReader is a Catalog that reads from the holders itself, with its own cache and read-ahead.
// A Gateway with one needs no Downloader.
type HolderReader interface {
	// ReadRange writes verified bytes to output and returns their count.
	ReadRange(ctx context.Context, file File, offset, length int64, output io.Writer) (int64, error)
	// GetCacheStatistics returns the bytes in its cache, and those that it has fetched.
	GetCacheStatistics() (usedBytes, fetchedBytes int64)
}
