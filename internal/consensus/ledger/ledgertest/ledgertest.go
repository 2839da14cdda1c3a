// Package ledgertest opens ledgers and certifies epochs with the keys of a test archive.
package ledgertest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Ledger is a real ledger whose epochs a test certifies directly. Its methods fail the test on an error.
type Ledger struct {
	*ledger.Ledger
	Archive membershiptest.Archive
	// Followers receive every epoch that this ledger certifies.
	Followers []*ledger.Ledger
	// Incarnation is that of every vote.
	Incarnation signing.Incarnation

	t testing.TB
}

// Open returns an empty ledger on an in-memory file system. It is closed when the test ends.
func Open(t testing.TB, archive membershiptest.Archive) *Ledger {
	t.Helper()
	return OpenDirectory(t, archive, "/ledger", ledger.Options{FileSystem: vfs.NewMem()})
}

// OpenDirectory is [Open] with the arguments of [ledger.Open].
func OpenDirectory(t testing.TB, archive membershiptest.Archive, directory string, options ledger.Options) *Ledger {
	t.Helper()
	opened, err := ledger.Open(directory, archive.Genesis, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := opened.Close(); err != nil {
			t.Errorf("close the ledger: %v", err)
		}
	})
	return &Ledger{Ledger: opened, Archive: archive, t: t}
}

// Certify returns the certificate and the set of a next epoch with all of changes, without committing it.
func (l *Ledger) Certify(changes ...changeset.Change) (certificate.Certificate, changeset.Set) {
	l.t.Helper()
	proposal, err := l.BuildProposal(changes, time.Now())
	if err != nil {
		l.t.Fatal(err)
	}
	for _, rejection := range proposal.Rejections {
		l.t.Fatal(rejection)
	}
	vote := certificate.Vote{Type: certificate.Commit, Incarnation: l.Incarnation, Epoch: proposal.Header.Epoch, HeaderHash: proposal.Header.Hash()}
	return certificate.Certificate{Header: proposal.Header, Commits: certificatetest.SignQuorum(l.Archive, l.Current().Checkpoint().VoterKeys, vote)}, proposal.Set
}

// Advance commits a next epoch with all of changes, which may be none, and returns it.
func (l *Ledger) Advance(changes ...changeset.Change) *ledger.State {
	l.t.Helper()
	next, set := l.Certify(changes...)
	for _, target := range append([]*ledger.Ledger{l.Ledger}, l.Followers...) {
		if err := target.Commit(next, set); err != nil {
			l.t.Fatal(err)
		}
	}
	return l.Current()
}

// Sign returns operations as a change that is drafted in the current epoch.
func (l *Ledger) Sign(operations ...changeset.Operation) changeset.Change {
	state := l.Current()
	return changesettest.SignAt(l.Archive, state.Members, state.Header.Epoch, changeset.Publication{Operations: operations})
}

// Apply commits operations: one epoch for each [changeset.MaxOperationCount] of them.
func (l *Ledger) Apply(operations ...changeset.Operation) *ledger.State {
	l.t.Helper()
	for chunk := range slices.Chunk(operations, changeset.MaxOperationCount) {
		l.Advance(l.Sign(chunk...))
	}
	return l.Current()
}

// Publish adds or replaces files, given as contents by path.
func (l *Ledger) Publish(files map[string][]byte) *ledger.State {
	l.t.Helper()
	var operations []changeset.Operation
	for _, path := range slices.Sorted(maps.Keys(files)) {
		operations = append(operations, changesettest.Put(l.Tree(), path, files[path]))
	}
	return l.Apply(operations...)
}

// Retire retires paths.
func (l *Ledger) Retire(reason string, paths ...string) *ledger.State {
	l.t.Helper()
	var operations []changeset.Operation
	for _, path := range paths {
		operations = append(operations, changesettest.Retire(l.Tree(), path, reason))
	}
	return l.Apply(operations...)
}

// RetireVersion retires the version that path had in epoch.
func (l *Ledger) RetireVersion(reason, path string, epoch uint64) *ledger.State {
	l.t.Helper()
	entry, _, err := l.Tree().Lookup(path, epoch)
	if err != nil {
		l.t.Fatal(err)
	}
	return l.Apply(changesettest.RetireVersion(entry, reason))
}

// Purge purges the retired version that path had in epoch.
func (l *Ledger) Purge(path string, epoch uint64) *ledger.State {
	l.t.Helper()
	return l.Advance(l.NewPurge(path, epoch))
}

// NewPurge returns the signed change that purges the version that path had in epoch.
func (l *Ledger) NewPurge(path string, epoch uint64) changeset.Change {
	l.t.Helper()
	entry, _, err := l.Tree().Lookup(path, epoch)
	if err != nil {
		l.t.Fatal(err)
	}
	change := membership.SignedChange{Change: membership.Change{
		Kind: membership.PurgeObjects, LastValidEpoch: changesettest.NeverExpires, Revision: l.Current().Members.AdminRevision,
		Versions: []membership.PurgedVersion{{Path: path, AddedEpoch: entry.AddedEpoch, ID: entry.Object.ID}},
	}}.Endorse(l.Archive.ID, l.Archive.AdminKey)
	return changeset.Change{Membership: &change}
}

// SetPolicy commits a change of the current settings by edit.
func (l *Ledger) SetPolicy(edit func(*membership.PolicySettings)) {
	l.t.Helper()
	members := l.Current().Members
	settings := members.ResolvePolicy(l.Archive.Genesis.Policy).Settings()
	edit(&settings)
	change := membership.Change{Kind: membership.SetPolicy, Policy: &settings, Revision: members.AdminRevision, LastValidEpoch: l.Current().Header.Epoch + 1}
	l.Advance(changeset.Change{Membership: new(membership.SignedChange{Change: change}.Endorse(l.Archive.ID, l.Archive.AdminKey))})
}

// SignStageChange returns the publication that does change with operations.
func (l *Ledger) SignStageChange(change changeset.StageChange, operations ...changeset.Operation) changeset.Change {
	state := l.Current()
	return changesettest.SignAt(l.Archive, state.Members, state.Header.Epoch, changeset.Publication{Operations: operations, Stage: &change})
}

// Stage puts operations into the stage called name. It returns the commit of exactly those.
func (l *Ledger) Stage(name string, operations ...changeset.Operation) changeset.StageChange {
	l.t.Helper()
	var contents changeset.StageContents
	for chunk := range slices.Chunk(operations, 4*changeset.MaxOperationCount) {
		l.Advance(l.SignStageChange(changeset.StageChange{Action: changeset.StageBatch, Name: name}, chunk...))
		for _, operation := range chunk {
			contents.AddOperation(operation)
		}
	}
	return changeset.StageChange{Action: changeset.StageCommit, Name: name, Contents: contents}
}
