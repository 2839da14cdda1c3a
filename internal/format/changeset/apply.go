package changeset

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrHeaderMismatch is wrapped by the error for a header that is not the result of its set.
var ErrHeaderMismatch = errors.New("the header is not the result of the change set")

// ObjectIndex finds the objects that a manifest has ever held.
type ObjectIndex interface {
	// FindObjects returns, by index into objects, each known object that has the ID of that element
	// or else its SHA-256. It takes a whole publication so that it can read in key order.
	FindObjects(objects []content.Object) (map[int]KnownObject, error)
}

// KnownObject is an object that the manifest holds or has held.
type KnownObject struct {
	Object content.Object
	// RetiredEpoch is 0 while any version of the object is readable. PurgedEpoch is the highest of its versions.
	RetiredEpoch, PurgedEpoch uint64
}

// State is the parent epoch: everything that a set is judged against.
type State struct {
	ArchiveID signing.Hash
	Policy    membership.Policy
	Header    certificate.Header
	// Ancestors are those of Header.
	Ancestors certificate.Ancestors
	Members   *membership.Membership
	Tree      manifest.Tree
	Table     manifest.Table
	Objects   ObjectIndex
	// Pages is needed only if the table has a stage. It receives the new pages of a commit each time that they exceed MaxUnstoredBytes.
	Pages            PageStore
	MaxUnstoredBytes int
	// budget is set in the copy that checks a file change.
	budget *workBudget
}

// Result is the epoch that a set produces.
type Result struct {
	Header  certificate.Header
	Set     Set
	Members *membership.Membership
	// Entries are the added and changed manifest entries.
	Entries []manifest.Entry
	// EndsStage is set if a stage was committed, discarded or expired. Entries then lacks those of
	// the stage, and NewPages any that State.Pages has received.
	EndsStage bool
	// NewPages, ObsoletePages and DeletedPages are those of [manifest.Delta], for the manifest and the table.
	NewPages                    []*manifest.Page
	ObsoletePages, DeletedPages []signing.Hash
	// EncodedSet is the encoding of Set, and ChangeHashes has the hash of each of its changes.
	EncodedSet   []byte
	ChangeHashes []signing.Hash
}

func (s State) nextEpoch() uint64 { return s.Header.Epoch + 1 }

func (s State) rejectAsApplied(message string) *Rejection {
	return &Rejection{Code: CodeApplied, Message: message, Epoch: s.Header.Epoch}
}

// Check returns nil if change could be the only member of the next epoch's set.
func (s State) Check(change Change) error { return s.newSelection().checkChange(change) }

// CheckIfInexpensive is [State.Check], except that it returns [ErrExpensive] after tens of milliseconds of work on the manifest
// and the table. A small change can take much more: the commit of a stage, or a precondition beside many changed paths.
func (s State) CheckIfInexpensive(change Change) error {
	selected := s.newSelection()
	selected.budget.maxTotalCount = maxInexpensiveStepCount
	return selected.checkChange(change)
}

func (s *selection) checkChange(change Change) error {
	if err := newCandidate(change).checkShape(); err != nil {
		return err
	}
	if change.Files == nil {
		return s.addMembership(change)
	}
	_, err := s.addFiles(change.Files)
	return err
}

// Build selects the next epoch's set from pending. Where changes conflict or do not fit, the
// earlier one wins. The map has the reason for each change that was left out, by [Change.Hash].
func (s State) Build(pending []Change, unixMilli int64) (*Result, map[signing.Hash]*Rejection, error) {
	return s.build(newCandidates(pending), unixMilli, s.newMemberEditor())
}

// Verify checks every signature and rule of set, and that header is exactly its result.
// It does not judge the header's time.
func (s State) Verify(header certificate.Header, set Set) (*Result, error) {
	candidates, err := matchSet(header, set)
	if err != nil {
		return nil, err
	}
	result, rejections, err := s.build(candidates, header.UnixMilli, nil)
	if err != nil {
		return nil, err
	}
	for _, member := range candidates {
		if rejection := rejections[member.hash]; rejection != nil {
			return nil, fmt.Errorf("change %s: %w", member.hash, rejection)
		}
	}
	return matchResult(header, result)
}

// ApplyCertified is [State.Verify] for a header that the caller has verified a certificate of.
// A quorum has judged the file changes, so it only computes their effect and compares the roots.
func (s State) ApplyCertified(header certificate.Header, set Set) (*Result, error) {
	candidates, err := matchSet(header, set)
	if err != nil {
		return nil, err
	}
	var written writeSet
	editor := s.newMemberEditor()
	for _, member := range candidates {
		if err := member.checkShape(); err != nil {
			return nil, err
		}
		if member.Files == nil {
			if err := editor.apply(member.Change); err != nil {
				return nil, err
			}
			continue
		}
		publication, err := member.Files.decodePublication()
		if err != nil {
			return nil, err
		}
		if err := written.addPublication(s, member.Files, publication); err != nil {
			return nil, err
		}
	}
	result, err := s.computeResult(candidates, written, editor.Result(), header.UnixMilli)
	if err != nil {
		return nil, err
	}
	return matchResult(header, result)
}

// matchSet checks that set is in canonical order and is the one that header names.
func matchSet(header certificate.Header, set Set) ([]candidate, error) {
	if len(set) > MaxChangeCount {
		return nil, newRejection(CodeInvalid, "", "changeCount=%d exceeds the limit of %d", len(set), MaxChangeCount)
	}
	candidates := newCandidates(set)
	if hash := hashCandidates(candidates); hash != header.ChangeSetHash {
		return nil, fmt.Errorf("%w: epoch=%d names changeSetHash=%s, and the set has %s", ErrHeaderMismatch, header.Epoch, header.ChangeSetHash, hash)
	}
	for index := 1; index < len(candidates); index++ {
		if compareCandidates(candidates[index-1], candidates[index]) >= 0 {
			return nil, newRejection(CodeInvalid, "", "change %d of the set is not in ascending order of hash", index)
		}
	}
	return candidates, nil
}

func matchResult(header certificate.Header, result *Result) (*Result, error) {
	if header != result.Header {
		return nil, fmt.Errorf("%w: header=%+v, expected %+v", ErrHeaderMismatch, header, result.Header)
	}
	return result, nil
}

// writeSet holds what the publications of a set write to the manifest and the table.
type writeSet struct {
	entries []manifest.Entry
	rows    []manifest.Row
	batches []stagedBatch
	// stageEnd, if not nil, is that of the set's only change.
	stageEnd *stageEnd
}

// addPublication adds the effect of change, which has publication, on state. It judges nothing.
func (w *writeSet) addPublication(state State, change *FileChange, publication Publication) error {
	switch signer, stage := change.Publication.Signer, publication.Stage; {
	case stage.endsStage():
		w.stageEnd = &stageEnd{id: StageID{signer, stage.Name}, isCommit: stage.Action == StageCommit}
	case stage != nil:
		w.batches = append(w.batches, stagedBatch{StageID{signer, stage.Name}, publication})
	default:
		entries, err := state.appendEntries(w.entries, publication.Operations, signer)
		if err != nil {
			return err
		}
		w.entries = entries
	}
	w.rows = append(state.appendFenceRows(w.rows, change, publication), state.listPermanentRows(change.Publication.Signer, publication)...)
	return nil
}

// selection accumulates the changes of a set under construction.
type selection struct {
	state     State
	budget    *workBudget
	footprint *footprint
	accepted  []candidate
	written   writeSet
	byteCount int
	// pendingEditor, if not nil, applies the membership changes in the order of their selection. The
	// canonical order would let a signer win every conflict by choosing its change's hash.
	pendingEditor *memberEditor
	preconditions preconditionSet
	// hasPublication is by [FileChange.HashPublication].
	hasPublication map[signing.Hash]bool
	// hasRow is by the key of each tag and merged header.
	hasRow map[string]bool
}

func (s State) newSelection() *selection {
	return &selection{state: s, budget: &workBudget{sharedCount: maxSetStepCount}, footprint: newFootprint(0), hasPublication: map[signing.Hash]bool{}, hasRow: map[string]bool{}}
}

func (s *selection) addFiles(change *FileChange) (Publication, error) {
	budget := s.budget
	hasWholeBudget := budget.sharedCount == maxSetStepCount
	budget.freeCount, budget.isExceeded = freeStepCount, false
	publication, err := s.state.withBudget(budget).checkFiles(change, len(s.accepted) == 0)
	if err := budget.recordSteps(0); err != nil { // The limit may have caused any verdict.
		return Publication{}, err
	}
	if budget.isExceeded && !hasWholeBudget {
		return Publication{}, newRejection(CodeDeferred, "", "the set is full: stepCount=%d remain for preconditions and fences", budget.sharedCount)
	}
	if err != nil {
		return Publication{}, err
	}
	hash := change.HashPublication()
	if s.hasPublication[hash] {
		return Publication{}, newRejection(CodeDeferred, "", "the set has the publication with another base epoch or other receipts")
	}
	rows := s.state.listPermanentRows(change.Publication.Signer, publication)
	if slices.ContainsFunc(rows, func(row manifest.Row) bool { return s.hasRow[row.Key] }) {
		return Publication{}, newRejection(CodeDeferred, "", "another publication of the set has its tag or one of its merged headers")
	}
	budget.freeCount = 0 // The order of the set decides which of two publications pays for their comparison.
	if err := s.preconditions.checkPublication(publication, budget); err != nil {
		return Publication{}, err
	}
	if err := s.footprint.mergePublication(publication); err != nil {
		return Publication{}, err
	}
	s.preconditions.addPublication(publication)
	s.hasPublication[hash] = true
	for _, row := range rows {
		s.hasRow[row.Key] = true
	}
	return publication, nil
}

// add accepts member if it fits and is valid on its own, and a file change only if it has no conflict.
func (s *selection) add(member candidate) error {
	if err := member.checkShape(); err != nil {
		return err
	}
	if len(s.accepted) == MaxChangeCount || s.byteCount+len(member.encoded) > MaxChangeBytes || s.written.stageEnd != nil {
		return newRejection(CodeDeferred, "", "the set is full: changeCount=%d length=%d bytes", len(s.accepted), s.byteCount)
	}
	if member.Files != nil {
		publication, err := s.addFiles(member.Files)
		if err != nil {
			return err
		}
		if err := s.written.addPublication(s.state, member.Files, publication); err != nil {
			return err
		}
	} else if err := s.addMembership(member.Change); err != nil {
		return err
	} else if s.pendingEditor != nil {
		if err := s.pendingEditor.apply(member.Change); err != nil {
			return err
		}
	}
	s.accepted, s.byteCount = append(s.accepted, member), s.byteCount+len(member.encoded)
	return nil
}

func (s State) build(candidates []candidate, unixMilli int64, pendingEditor *memberEditor) (*Result, map[signing.Hash]*Rejection, error) {
	rejections, seen, selected := map[signing.Hash]*Rejection{}, map[signing.Hash]bool{}, s.newSelection()
	selected.pendingEditor = pendingEditor
	for _, member := range candidates {
		if seen[member.hash] {
			continue
		}
		seen[member.hash] = true
		if budget := selected.budget; pendingEditor != nil && budget.totalCount > maxBuildStepCount {
			budget.maxTotalCount = budget.totalCount + maxInexpensiveStepCount
		}
		err := selected.add(member)
		if errors.Is(err, ErrExpensive) {
			err = newRejection(CodeDeferred, "", "the set is full: its checks have taken more than stepCount=%d", maxBuildStepCount)
		}
		if rejection, ok := errors.AsType[*Rejection](err); ok {
			rejections[member.hash] = rejection
		} else if err != nil {
			return nil, nil, err
		}
	}
	slices.SortFunc(selected.accepted, compareCandidates)
	editor := s.newMemberEditor()
	var members []candidate
	for _, member := range selected.accepted {
		if member.Files == nil {
			if rejection, ok := errors.AsType[*Rejection](editor.apply(member.Change)); ok {
				rejections[member.hash] = rejection
				continue
			}
		}
		members = append(members, member)
	}
	result, err := s.computeResult(members, selected.written, editor.Result(), unixMilli)
	return result, rejections, err
}

func (s State) computeResult(sorted []candidate, written writeSet, members *membership.Membership, unixMilli int64) (*Result, error) {
	var err error
	if written.rows, err = s.appendExpiredRows(written.rows); err != nil {
		return nil, err
	}
	for _, member := range sorted {
		purged, err := s.listPurgedEntries(member.Change)
		if err != nil {
			return nil, err
		}
		written.entries, members = append(written.entries, purged...), applyCancellation(members, member.Change)
	}
	next, err := computeNextTrees(s, written, unixMilli)
	if err != nil {
		return nil, err
	}
	result := &Result{
		Set: make(Set, len(sorted)), Members: members, Entries: written.entries,
		EndsStage: next.endsStage, NewPages: slices.Collect(maps.Values(next.newPages)), ObsoletePages: next.obsoletePages, DeletedPages: next.deletedPages,
		EncodedSet: encodeCandidates(sorted), ChangeHashes: make([]signing.Hash, len(sorted)),
	}
	for index, member := range sorted {
		result.Set[index], result.ChangeHashes[index] = member.Change, member.hash
	}
	result.Header = certificate.Header{
		Epoch: s.nextEpoch(), ParentHash: s.Header.Hash(), ManifestRoot: next.tree.Root, MembershipRoot: members.Root(),
		VoterSetHash: s.Header.NextVoterSetHash, NextVoterSetHash: membership.GetVoterKeys(members).HashVoters(), ChangeSetHash: hashCandidates(sorted),
		UnixMilli: unixMilli, FileCount: next.summary.FileCount, ByteCount: next.summary.ByteCount, TableRoot: next.table.Root, StagedCount: next.stagedCount,
	}
	result.Header = certificate.AddAncestry(result.Header, s.Header, s.Ancestors.ComputeChildRoot(s.Header), members)
	return result, nil
}
