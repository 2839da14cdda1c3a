// Package auditor is a server's part in audits: it signs attestations, answers challenges, and
// challenges the servers assigned to it. docs/design/audits.md describes the rules.
//
// Invariant: no input, disk state or clock makes a Service sign evidence against itself. It
// verifies each proof before signing, takes each attestation's header hash and root from one
// header, and numbers its attestations within an incarnation that no other Service has.
package auditor

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// MethodChallenge is the peer method of an audit. Its request is an encoded [challenge.Challenge], and
// its response an encoded [challenge.SignedResponse]. A POST to [challenge.Route] has the same bodies.
const MethodChallenge = "audit.challenge/1"

// methodPage is the peer method with the bodies of [attestation.PageRoute].
const methodPage = "audit.inventory/1"

// The one-way peer methods.
const (
	methodReferReport   = "audit.refer/1"   // reportReferral
	methodReceiptSample = "audit.receipt/1" // receiptSample
	maxOneWayBytes      = 512
)

// Ledger is the part of [ledger.Ledger] that audits read.
type Ledger interface {
	Current() *ledger.State
	LookupID(id content.ID) (ledger.ObjectRecord, bool, error)
	ScanShard(shard uint32, visit func(ledger.ObjectRecord) bool) error
	ChangeSet(epoch uint64) (changeset.Set, error)
	ShardSummary(shard uint32) ledger.ShardSummary
	SelectShards(shards iter.Seq[uint32], afterEpoch uint64) []uint32
	SampleObject(random *rand.Rand, shards []uint32, filter ledger.SampleFilter) (ledger.ObjectRecord, bool, error)
}

// Gossip spreads signed statements, and supplies mesh time. Its callbacks run on any goroutine.
type Gossip interface {
	Now() time.Time
	Synced() <-chan struct{}
	Latest(key signing.PublicKey) (attestation.Verified, bool)
	Attestations() []attestation.Verified
	PublishAttestation(verified attestation.Verified, urgent bool)
	// ContradictsLedger reports whether the ledger has another header for the epoch of statement.
	ContradictsLedger(statement *attestation.Statement) bool
	// CheckRelay returns an error if peer does not serve gossip that this server sends it.
	// It wraps gossip.ErrWithheld if peer answered.
	CheckRelay(ctx context.Context, peer signing.PublicKey) error
	// CheckReport fetches a report from peer, and returns a violation only if peer serves an invalid one.
	CheckReport(ctx context.Context, peer signing.PublicKey, id gossip.ReportID) (encoded []byte, violation error)
	SubmitEvidence(e evidence.Evidence) error
	SubmitLoss(loss challenge.Loss) error
	OnAttestation(callback func(attestation.Verified))
	OnEvidence(callback func(evidence.Evidence, evidence.Finding))
	OnConflict(callback func(evidence.VoteConflict))
	OnLoss(callback func(challenge.Loss))
}

// Repairer fetches the files that this server lacks. Only FetchObject blocks.
type Repairer interface {
	// FetchObject stores a live object from its holders.
	FetchObject(ctx context.Context, object content.Object) error
	// Repairs returns the repairs in progress.
	Repairs() []attestation.Repair
	MarkRefusedShards(flags attestation.ShardFlags) attestation.ShardFlags
}

// Holdings is the local disk. Inventory, ShardFlags, IsFull and IsDraining do not block.
type Holdings interface {
	// ShardFlags is called after Inventory, so it covers that claim.
	ShardFlags() attestation.ShardFlags
	Inventory() attestation.Inventory
	// ProveChunk proves any object whose bytes are on disk. If it finds a claimed one damaged or
	// absent, Inventory no longer covers that object when it returns.
	ProveChunk(object content.Object, index int64) (content.ChunkProof, error)
	// Scrub returns after it has checked every claimed object.
	Scrub(ctx context.Context) error
	IsFull() bool
	IsDraining() bool
}

// Config configures a [Service]. The fields up to ReadPublic are required.
type Config struct {
	ArchiveID signing.Hash
	Key       signing.PrivateKey
	Policy    membership.Policy
	// PublicURL and PeerAddress are announced in attestations.
	PublicURL, PeerAddress string
	Ledger                 Ledger
	Network                transport.Network
	Gossip                 Gossip
	Holdings               Holdings
	Inbox                  *Inbox
	// Monitor receives invalid challenges, and says which servers fail for what they sent.
	Monitor *violation.Monitor
	// ReadPublic reads and verifies one span from a mirror, as download.Downloader.Probe does.
	ReadPublic func(ctx context.Context, mirror download.Mirror, query download.ObjectQuery, isPlain bool) error

	// FindNewerEntry returns the entry of record in a certified epoch that Ledger lacks. It may ask peers, and may be nil.
	FindNewerEntry func(ctx context.Context, record ledger.ObjectRecord) (manifest.Entry, bool)
	// FetchProvenEpoch returns the newest epoch whose certificate is known after a request to peer. It may be nil.
	FetchProvenEpoch func(ctx context.Context, peer signing.PublicKey) uint64
	// DataDirectory keeps the protocol violations across restarts. If it is empty, they stay in memory.
	DataDirectory string
	// Ready is closed once the ledger has caught up. Until then the service signs nothing. Nil means ready.
	Ready <-chan struct{}
	// IsLedgerFull reports, without blocking, whether new epochs wait for disk space. It may be nil.
	IsLedgerFull func() bool
	// Budget does not block, and may be nil.
	Budget  func() attestation.Budget
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

func (c *Config) validate() error {
	if c.Ledger == nil || c.Network == nil || c.Gossip == nil || c.Holdings == nil || c.Inbox == nil || c.Monitor == nil || c.ReadPublic == nil {
		return errors.New("Ledger, Network, Gossip, Holdings, Inbox, Monitor and ReadPublic are required")
	}
	addresses := attestation.Statement{PublicURL: c.PublicURL, PeerAddress: c.PeerAddress}
	return errors.Join(c.Policy.Validate(), addresses.Validate())
}
