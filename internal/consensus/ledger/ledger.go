// Package ledger stores a server's certified state: the newest epoch, its manifest and membership,
// the certificates before it, and local indexes by ID and SHA-256.
//
// Invariants: the state changes only to an epoch whose certificate and roots were verified; that
// change is atomic and synced before anything can observe it; and damaged storage gives
// [ErrCorrupt], never a wrong answer. Opening modifies no ledger that is damaged or of a later release.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Errors that callers branch on.
var (
	// ErrCorrupt marks stored bytes that were read and are invalid.
	ErrCorrupt = errors.New("the ledger is corrupt")
	// ErrUnreadable marks a file that the system did not deliver. Its bytes may be intact.
	ErrUnreadable = errors.New("the ledger is unreadable")
	// ErrClosed is returned by every method that reads or writes after [Ledger.Close].
	ErrClosed = errors.New("the ledger is closed")
	// ErrNotStored marks a certificate or a change set that this server does not have.
	ErrNotStored = errors.New("not stored on this server")
	// ErrWrongEpoch marks a header that does not directly follow the current epoch.
	ErrWrongEpoch = errors.New("not the next epoch")
	// ErrNotDescendant marks an import of another history than the ledger's.
	ErrNotDescendant = errors.New("the epoch does not descend from the ledger's")
)

// NeedsRecovery reports whether err wraps [ErrCorrupt] or [ErrUnreadable]. If such an error
// recurs, the remedy is [Ledger.Close], [Directory.SetAside] and [Open].
func NeedsRecovery(err error) bool {
	return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable)
}

const defaultCacheBytes = 8 << 20

// Options configures a ledger. The zero value is right for a server.
type Options struct {
	// ServerKey is the local server's key. It decides whether [Ledger.MaintainBackup] keeps a file in a large archive.
	ServerKey signing.PublicKey
	// CacheBytes is shared equally by parsed pages and database blocks. Zero means 8 MiB.
	CacheBytes int64
	// Logger receives warnings. Nil discards them.
	Logger *slog.Logger
	// FileSystem replaces the operating system's, for tests.
	FileSystem vfs.FS
	// Now replaces [time.Now]. It decides only when unreferenced pages are deleted.
	Now func() time.Time
}

func (o Options) withDefaults() Options {
	o.CacheBytes = cmp.Or(o.CacheBytes, defaultCacheBytes)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.FileSystem == nil {
		o.FileSystem = vfs.Default
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	return o
}

// State is one certified epoch. It is immutable.
type State struct {
	// Certificate has no commits in epoch 0.
	Certificate certificate.Certificate
	Header      certificate.Header
	HeaderHash  signing.Hash
	Members     *membership.Membership
	// Voters certify the next epoch.
	Voters membership.VoterSet
	// Tree is this epoch's manifest. It stays readable for [PageRetention] after the next epoch.
	Tree manifest.Tree
	// Table is the certified state beside the manifest. It stays readable as long as Tree.
	Table manifest.Table
	// AddOnlyEpochCount is a number of epochs, ending with this one, that retired no entry and changed
	// the membership at most by exclusions, which take effect with their evidence, and by votes. A server
	// that lacks only those gives no wrong answer.
	AddOnlyEpochCount uint64

	// History has the hashes of the earlier headers.
	History History

	ancestors  certificate.Ancestors
	superseded chan struct{}
}

// Checkpoint returns the checkpoint from which later certificates are verified.
func (s *State) Checkpoint() certificate.Checkpoint {
	return certificate.Checkpoint{Header: s.Header, VoterKeys: membership.GetVoterKeys(s.Members)}
}

// Superseded returns a channel that is closed once a later epoch is current.
func (s *State) Superseded() <-chan struct{} { return s.superseded }

// stageNumbersVersion makes a release without [stageNumbers] refuse the ledger. It is above every format.
const stageNumbersVersion = 100

// head is the record that names the current epoch.
type head struct {
	// Version is the archive's format, so that a release without that format refuses the ledger, and does not take it for damaged.
	// Earlier releases wrote 1 for the format of the genesis. stageNumbersVersion is added while records may be pending.
	Version   int          `cbor:"1,keyasint"`
	ArchiveID signing.Hash `cbor:"2,keyasint"`
	Epoch     uint64       `cbor:"3,keyasint"`
}

// Ledger is safe for concurrent use. Reads never wait for a commit.
type Ledger struct {
	genesis      membership.Genesis
	archiveID    signing.Hash
	options      Options
	database     *database
	pages        *pageCache
	shards       shardTable
	state        atomic.Pointer[State]
	lastAdvance  atomic.Pointer[verifiedAdvance]
	proposals    proposalCache
	restorable   restorableIndex
	spills       spillGuard
	retiredPaths *retiredPathCache

	recentCertificateCount uint64
	changeCertificateCount int

	// importMutex serializes imports. Holding it also suspends the deletion of pages.
	importMutex              sync.Mutex
	maxIncrementalEntryCount int
	minImpliedCount          uint64
	// writeMutex serializes changes of state, and guards nextCollection.
	writeMutex     sync.Mutex
	nextCollection time.Time
}

// Open opens the ledger in directory, or creates one at epoch 0. It creates directory but not its
// parent, which may be an unmounted disk. It reads no part of the manifest but the root.
func Open(directory string, genesis membership.Genesis, options Options) (*Ledger, error) {
	options = options.withDefaults()
	if _, err := options.FileSystem.Stat(options.FileSystem.PathDir(directory)); err != nil {
		return nil, fmt.Errorf("open ledger %s: %w", directory, err)
	}
	// Opening for writing deletes the log and every table that Pebble's own manifest does not name.
	switch inspected, err := OpenReadOnly(directory, genesis, options); {
	case err == nil:
		if err := inspected.Close(); err != nil {
			return nil, fmt.Errorf("open ledger %s: %w", directory, err)
		}
	case !errors.Is(err, errNoLedger):
		return nil, err
	}
	db, err := openDatabase(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open ledger %s: %w", directory, err)
	}
	return loadLedger(db, genesis, options)
}

// errNoLedger marks a directory without a table or a log.
var errNoLedger = errors.New("the directory holds no ledger")

// OpenReadOnly opens an existing ledger, and changes none of its data.
func OpenReadOnly(directory string, genesis membership.Genesis, options Options) (*Ledger, error) {
	options = options.withDefaults()
	names, err := options.FileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("open ledger %s: %w", directory, classifyReadError(err))
	}
	if !slices.ContainsFunc(names, dataFileName.MatchString) {
		return nil, fmt.Errorf("open ledger %s: %w", directory, errNoLedger)
	}
	db, err := openPebble(directory, options, true)
	if err != nil {
		return nil, fmt.Errorf("open ledger %s: %w", directory, err)
	}
	return loadLedger(db, genesis, options)
}

// loadLedger closes db if it fails.
func loadLedger(db *database, genesis membership.Genesis, options Options) (*Ledger, error) {
	l := &Ledger{genesis: genesis, archiveID: genesis.ArchiveID(), options: options, database: db, pages: newPageCache(db, options.CacheBytes/2)}
	l.maxIncrementalEntryCount, l.recentCertificateCount = defaultMaxIncrementalEntryCount, RecentCertificateCount
	l.changeCertificateCount, l.retiredPaths, l.minImpliedCount = ChangeCertificateCount, newRetiredPathCache(), defaultMinImpliedCount
	if err := l.loadState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open ledger %s: %w", db.directory, err), db.close())
	}
	return l, nil
}

func (l *Ledger) loadState() error {
	current, ok, err := getDecoded[head](l.database, headKey)
	switch {
	case err != nil:
		return err
	case ok && (current.Version%stageNumbersVersion > membership.LatestFormat || current.Version >= 2*stageNumbersVersion):
		return fmt.Errorf("format version=%d, expected at most %d; it was written by a later release", current.Version, membership.LatestFormat)
	case ok && current.ArchiveID != l.archiveID:
		return fmt.Errorf("it belongs to archive %s, and the archive file names %s", current.ArchiveID, l.archiveID)
	}
	stages, _, err := getDecoded[stageNumbers](l.database, stagesKey)
	if err != nil {
		return err
	}
	l.database.stages.Store(&stages)
	if err := l.shards.load(l.database, l.genesis.Policy.ShardCount()); err != nil {
		return err
	}
	if !ok {
		l.publishState(certificate.Certificate{Header: certificate.GenesisHeader(l.genesis)}, certificate.Ancestors{}, l.genesis.Members, 0)
		return nil
	}
	latest, hasCertificate, err := l.readCertificate(current.Epoch)
	if err != nil {
		return err
	}
	members, ok, err := getDecoded[*membership.Membership](l.database, membersKey)
	if err != nil {
		return err
	}
	if !ok {
		members = l.genesis.Members
	}
	if !hasCertificate || members == nil || members.Root() != latest.Header.MembershipRoot {
		return fmt.Errorf("%w: epoch=%d lacks its certificate or its membership", ErrCorrupt, current.Epoch)
	}
	ancestors, err := certificate.LoadAncestors(latest.Header.AncestorCount, History{ledger: l}.readNode)
	if err != nil {
		return err
	}
	if ancestors.Root() != latest.Header.AncestorRoot {
		return fmt.Errorf("%w: the ancestors of epoch=%d do not have its root", ErrCorrupt, current.Epoch)
	}
	l.publishState(latest, ancestors, members, 0)
	for _, root := range latest.Header.ListRoots() {
		if _, err := l.newTree(root).Summary(); err != nil {
			return l.checkMissingPage(l.Current(), err)
		}
	}
	return nil
}

func (l *Ledger) publishState(latest certificate.Certificate, ancestors certificate.Ancestors, members *membership.Membership, addOnlyEpochCount uint64) {
	state := &State{
		Certificate: latest, Header: latest.Header, HeaderHash: latest.Header.Hash(), Members: members, Voters: members.VoterSet(),
		Tree: l.newTree(latest.Header.ManifestRoot), Table: manifest.Table(l.newTree(latest.Header.TableRoot)),
		AddOnlyEpochCount: addOnlyEpochCount, ancestors: ancestors, superseded: make(chan struct{}),
	}
	state.History = History{l, state}
	if previous := l.state.Swap(state); previous != nil {
		close(previous.superseded)
	}
}

// Close waits for running reads and writes, and releases the database. It is idempotent.
func (l *Ledger) Close() error {
	defer l.pages.bulk.clear()
	return l.database.close()
}

// Failed delivers one error when the ledger becomes unusable: [ErrCorrupt], [ErrUnreadable] or a failed write. The
// owner then closes it and opens it again. A full disk is not a failure: commits wait for space.
func (l *Ledger) Failed() <-chan error { return l.database.failure.notification }

// ArchiveID returns the ID of the ledger's archive.
func (l *Ledger) ArchiveID() signing.Hash { return l.archiveID }

// Genesis returns the genesis that the ledger was opened with.
func (l *Ledger) Genesis() membership.Genesis { return l.genesis }

// Current returns the newest epoch. It is one atomic load.
func (l *Ledger) Current() *State { return l.state.Load() }

// Changed returns a channel that is closed at the next epoch. Call it before [Ledger.Current].
func (l *Ledger) Changed() <-chan struct{} { return l.Current().superseded }

// WaitForEpoch returns nil once the current epoch is at least epoch, or the error of ctx.
func (l *Ledger) WaitForEpoch(ctx context.Context, epoch uint64) error {
	for state := l.Current(); state.Header.Epoch < epoch; state = l.Current() {
		select {
		case <-state.superseded:
		case <-ctx.Done():
			return fmt.Errorf("wait for epoch=%d at epoch=%d: %w", epoch, state.Header.Epoch, ctx.Err())
		}
	}
	return nil
}

// Tree returns the current manifest. Use [State.Tree] where it must match a header.
func (l *Ledger) Tree() manifest.Tree { return l.Current().Tree }

// Pages returns the pages of every root that was current in the last [PageRetention].
// Any other hash gives a [manifest.MissingPageError].
func (l *Ledger) Pages() manifest.PageSource { return l.pages }

func (l *Ledger) newRules(state *State) changeset.State {
	return changeset.State{
		ArchiveID: l.archiveID, Policy: state.Members.ResolvePolicy(l.genesis.Policy), Header: state.Header, Members: state.Members,
		Ancestors: state.ancestors, Tree: state.Tree, Table: state.Table, Objects: objectIndex{l}, Pages: pageSpill{l, state.Header.Epoch + 1},
		MaxUnstoredBytes: unstoredBytesPerEntry * l.maxIncrementalEntryCount,
	}
}
