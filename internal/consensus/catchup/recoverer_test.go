package catchup

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func (s server) newRecoverer() Recoverer {
	return NewRecoverer(s.Service, s.ledger.Archive.FindServerKey(s.self))
}

func signWithKeys(t *testing.T, file *trustfile.RecoveryFile, keys ...signing.PrivateKey) {
	t.Helper()
	for _, key := range keys {
		require.NoError(t, file.Sign(key))
	}
}

// draftRecovery returns the draft of s, signed by the admin unless that signs last, after its passage through a file.
func (s server) draftRecovery(t *testing.T, request DraftRequest) (trustfile.RecoveryFile, []string) {
	t.Helper()
	draft, err := s.newRecoverer().Draft(t.Context(), request)
	require.NoError(t, err)
	if !draft.File.First.Recovery.Record.UsesOperatorKeys {
		signWithKeys(t, &draft.File, s.ledger.Archive.AdminKey)
	}
	path := filepath.Join(t.TempDir(), "recovery.json")
	require.NoError(t, draft.File.Save(path))
	file, err := trustfile.LoadRecoveryFile(path)
	require.NoError(t, err)
	return file, draft.Warnings
}

func TestDraftContinuesFromTheNewestReachableEpochBehindTheAnchor(t *testing.T) {
	t.Parallel()
	source, mesh := ledgertest.Open(t, archive), newMesh(t)
	source.Advance()
	restored := joinServer(t, mesh, 0, source.Fork(), nil)
	other := source.Fork()
	otherRecord := other.Recover(certificate.Record{Generation: 5}).Header.RecordHash
	publishFiles(other, "other", 1)
	joinServer(t, mesh, 2, ledgertest.Open(t, archive), nil)
	advanceEpochs(source, 3)
	newest := joinMirror(t, mesh, 0, source.Fork())
	joinMirror(t, mesh, 3, other)
	source.Advance()
	restored.moveAnchor(t, source)
	logged := signing.Hash{1}
	file, warnings := restored.draftRecovery(t, DraftRequest{KnownRecords: trustfile.KnownRecords{logged: 2}, RemovedServers: []string{"server-2"}})
	record := file.First.Recovery.Record
	if record.BaseHash != newest.ledger.Current().HeaderHash || record.Generation != 6 || !record.Supersedes(otherRecord) || !record.Supersedes(logged) || len(file.First.NextVoters) != 4 {
		t.Errorf("record=%+v, expected generation 6 from epoch 4 that supersedes both records", record)
	}
	for _, expected := range []string{`"server-2" of operator "operator-1" is unreachable`, `"server-7" of operator "operator-3" has epoch 5000000000001`, "has known epoch 5,"} {
		if !strings.Contains(strings.Join(warnings, "\n"), expected) {
			t.Errorf("warnings=%q, expected %q", warnings, expected)
		}
	}
}

func TestDraftAsksAServerThatJoinedAfterTheBackup(t *testing.T) {
	t.Parallel()
	source, mesh, key := ledgertest.Open(t, archive), newMesh(t), membershiptest.DeriveKey("later").Public()
	source.Advance()
	restored := joinServer(t, mesh, 0, source.Fork(), nil)
	changeMembers(source, membership.Change{Kind: membership.EditServers, Operator: "operator-3", Servers: []membership.NewServer{{Key: key, Name: "later"}}})
	publishFiles(source, "saved", 1)
	later := source.Fork()
	_, err := New(Config{Self: key, Ledger: later.Ledger, Network: mesh.Join(key)})
	source.Advance()
	require.NoError(t, err, restored.anchor.SaveCheckpoint(source.Current().Checkpoint(), certificate.Quorum{}, map[signing.PublicKey]string{key: "later.example:8471"}))
	file, _ := restored.draftRecovery(t, DraftRequest{})
	require.Equal(t, "base", file.BaseChain.Latest.Header, later.Current().Header)
}

func TestRecoveryFromAnEarlierFormatIsAuthorizedForALostUpgrade(t *testing.T) {
	t.Parallel()
	founded := membershiptest.NewFormat3(1, 1)
	lost := ledgertest.Open(t, founded)
	lost.Advance()
	restored := joinServer(t, newMesh(t), 0, lost.Fork(), nil)
	changeMembers(lost, membership.Change{Kind: membership.UpgradeFormat, Format: membership.LatestFormat})
	lost.Advance()
	file, _ := restored.draftRecovery(t, DraftRequest{})
	signWithKeys(t, &file, founded.ServerKeys[0])
	require.NoError(t, certificate.AuthorizeRecovery(founded.ID, file.First, lost.Current().Header, nil))
}

func TestRecoveryStartsWithTheLastSignatureOfAQuorum(t *testing.T) {
	t.Parallel()
	source, mesh := ledgertest.Open(t, archive), newMesh(t)
	source.Advance()
	lost := source.Fork()
	changeMembers(lost, addressChange)
	voters := []server{joinServer(t, mesh, 0, source, nil), joinServer(t, mesh, 1, source.Fork(), nil), joinServer(t, mesh, 2, source.Fork(), nil)}
	file, _ := voters[0].draftRecovery(t, DraftRequest{})
	if _, err := joinServer(t, newMesh(t), 3, lost, nil).newRecoverer().Sign(t.Context(), file); err == nil || !strings.Contains(err.Error(), "would lose") {
		t.Errorf("Sign = %v on a server with a later epoch, expected a refusal", err)
	}
	for index, voter := range voters {
		result, err := voter.newRecoverer().Sign(t.Context(), file)
		if file = result.File; err != nil || result.IsStarted != (index == 2) || errors.Is(voter.CheckHalted(), ErrHalted) == result.IsStarted {
			t.Fatalf("voter %d: Sign = %v with isStarted=%t CheckHalted = %v, expected a halt until the third signature", index, err, result.IsStarted, voter.CheckHalted())
		}
	}
	if err := errors.Join(voters[0].fetchFromPeer(t, voters[2]), voters[0].CheckHalted()); err != nil {
		t.Errorf("err=%v, expected a signer to import the recovery and resume", err)
	}
}

func TestOperatorsKeySignsOnlyForAVoterThatIsGone(t *testing.T) {
	t.Parallel()
	source, mesh := ledgertest.Open(t, archive), newMesh(t)
	source.Advance()
	voter, running := joinServer(t, mesh, 0, source, nil), joinServer(t, mesh, 1, source.Fork(), nil)
	file, _ := voter.draftRecovery(t, DraftRequest{})
	signWithKeys(t, &file, archive.OperatorKeys[1:3]...)
	if _, err := voter.newRecoverer().Sign(t.Context(), file); err == nil || !strings.Contains(err.Error(), "operator-1") || voter.CheckHalted() != nil {
		t.Fatalf("Sign = %v and CheckHalted = %v, expected a refusal that names the running voter's operator", err, voter.CheckHalted())
	}
	mesh.Leave(running.self)
	result, err := voter.newRecoverer().Sign(t.Context(), file)
	if err != nil || result.IsStarted {
		t.Fatalf("Sign = %v with isStarted=%t once the voter is gone, expected a signature and no start", err, result.IsStarted)
	}
	signWithKeys(t, &result.File, archive.AdminKey)
	if result, err := voter.newRecoverer().Sign(t.Context(), result.File); err != nil || !result.IsStarted {
		t.Errorf("Sign = %v with isStarted=%t after the admin, expected a start", err, result.IsStarted)
	}
}

func TestSignerFetchesTheBaseAndAnyLaterEpochFirst(t *testing.T) {
	t.Parallel()
	for _, hasLaterEpoch := range []bool{false, true} {
		source, mesh := ledgertest.Open(t, archive), newMesh(t)
		source.Advance()
		signer := joinServer(t, mesh, 1, source.Fork(), nil)
		source.Advance()
		lost := source.Fork()
		advanceEpochs(lost, 3)
		signer.moveAnchor(t, lost)
		file, _ := joinMirror(t, mesh, 0, source).draftRecovery(t, DraftRequest{})
		signWithKeys(t, &file, archive.OperatorKeys[0], archive.OperatorKeys[2], archive.OperatorKeys[3], archive.AdminKey)
		if hasLaterEpoch {
			source.Advance()
		}
		if result, err := signer.newRecoverer().Sign(t.Context(), file); (err != nil) != hasLaterEpoch || result.IsStarted == hasLaterEpoch {
			t.Errorf("hasLaterEpoch=%t: Sign = %v with isStarted=%t", hasLaterEpoch, err, result.IsStarted)
		}
	}
}

func TestRefusedRecoveryStopsNoVoter(t *testing.T) {
	t.Parallel()
	source, mesh := ledgertest.Open(t, archive), newMesh(t)
	if _, err := joinServer(t, newMesh(t), 0, source, nil).newRecoverer().Draft(t.Context(), DraftRequest{}); err == nil {
		t.Error("Draft = nil on an empty ledger, expected an error")
	}
	source.Advance()
	recovered, foreign := source.Fork(), ledgertest.Open(t, membershiptest.New(1, 1))
	recovered.Recover(certificate.Record{Generation: 1})
	foreign.Advance()
	voter, recoveredVoter := joinServer(t, mesh, 0, source, nil), joinServer(t, newMesh(t), 1, recovered, nil)
	if _, err := voter.newRecoverer().Draft(t.Context(), DraftRequest{RemovedServers: []string{"unknown"}}); err == nil {
		t.Error("Draft = nil for an unknown server, expected an error")
	}
	joinServer(t, mesh, 2, source.Fork(), nil) // With a quorum, the admins sign first.
	joinServer(t, mesh, 3, source.Fork(), nil)
	unsigned, err := voter.newRecoverer().Draft(t.Context(), DraftRequest{})
	require.NoError(t, err)
	unrelated, _ := voter.draftRecovery(t, DraftRequest{KnownRecords: trustfile.KnownRecords{{1}: 4}})
	ofOtherArchive, _ := joinServer(t, newMesh(t), 0, foreign, nil).draftRecovery(t, DraftRequest{})
	for name, testCase := range map[string]struct {
		signer server
		file   trustfile.RecoveryFile
	}{"no admin": {voter, unsigned.File}, "another archive": {voter, ofOtherArchive}, "does not supersede": {recoveredVoter, unrelated}} {
		if _, err := testCase.signer.newRecoverer().Sign(t.Context(), testCase.file); err == nil || testCase.signer.CheckHalted() != nil {
			t.Errorf("%s: Sign = %v and CheckHalted = %v, expected a refusal that changes nothing", name, err, testCase.signer.CheckHalted())
		}
	}
}

// accept returns the result of a preview, after it has confirmed that.
func (s server) accept(t *testing.T, source *ledgertest.Ledger) (string, error) {
	var request AcceptRequest
	if source != nil {
		chain, err := source.Chain(0)
		require.NoError(t, err)
		request.Chain = signing.Encode(chain)
	}
	reason, err := s.newRecoverer().Accept(request)
	if s.isChangingHistory.Load() {
		t.Fatal("the preview has changed the history")
	}
	if request.ExpectedReason = reason; reason != "" {
		return s.newRecoverer().Accept(request)
	}
	return reason, err
}

func TestAcceptAbandonsOnlyAConflictingHistory(t *testing.T) {
	t.Parallel()
	lost, recovered := createRecovery(t, archive)
	original, fork := newBranches(t, archive, 20)
	ancestor := original.Fork()
	advanceEpochs(original, 3)
	for name, testCase := range map[string]struct {
		own, peer, archiveFile, expected *ledgertest.Ledger
		isRefused                        bool
	}{
		"recovery":                 {own: lost, peer: recovered, expected: recovered},
		"recovery by archive file": {own: lost, archiveFile: recovered, expected: recovered},
		"fork":                     {own: fork, peer: original, isRefused: true},
		"fork by archive file":     {own: fork, peer: original, archiveFile: original, expected: original},
		"superseded archive file":  {own: recovered, archiveFile: lost},
		"earlier archive file":     {own: original, archiveFile: ancestor},
		"later archive file":       {own: ancestor, archiveFile: original},
	} {
		mesh := newMesh(t)
		voter := joinServer(t, mesh, 0, testCase.own, nil)
		if testCase.peer != nil {
			voter.compareWith(t, joinMirror(t, mesh, 1, testCase.peer))
		}
		reason, err := voter.accept(t, testCase.archiveFile)
		if (err != nil) != testCase.isRefused || (reason != "") != (testCase.expected != nil) {
			t.Errorf("%s: Accept = %q, %v", name, reason, err)
		} else if testCase.expected != nil {
			if testCase.peer != nil {
				voter.compareWith(t, joinMirror(t, mesh, 2, testCase.peer)) // A comparison may end after the command.
			}
			if err := voter.halts.check(0); err != nil {
				t.Errorf("%s: the next start would halt: %v", name, err)
			}
			if err := voter.Run(t.Context()); !errors.Is(err, ErrObsoleteLedger) || voter.anchor.Get().Checkpoint.Header != testCase.expected.Current().Header {
				t.Errorf("%s: Run = %v, expected ErrObsoleteLedger and the accepted anchor", name, err)
			}
		}
	}
}

func TestAcceptanceMakesAServerIntactOnceAndOnlyAtTheFirstHeader(t *testing.T) {
	t.Parallel()
	l, halts := ledgertest.Open(t, archive), &HaltStore{}
	l.Advance()
	first := l.Recover(certificate.Record{Generation: 1})
	require.NoError(t, halts.accept(first.HeaderHash))
	for index, state := range []*ledger.State{l.Advance(), first, first} {
		store := anchor.NewInMemory(trustfile.Anchor{Voting: epoch.Anchor{IsIncomplete: true}})
		if err := halts.ApplyAcceptance(state, store); err != nil || store.Get().Voting.IsIncomplete != (index != 1) {
			t.Errorf("start %d: ApplyAcceptance = %v with isIncomplete=%t", index, err, store.Get().Voting.IsIncomplete)
		}
	}
}

// The forger has the admin key and the voters' keys of epoch 1. A rotation has replaced the admin key since.
func TestDraftIgnoresOnlyTheForgedRecordOfARemovedServer(t *testing.T) {
	t.Parallel()
	original, mesh := ledgertest.Open(t, archive), newMesh(t)
	original.Advance()
	forged := original.Fork()
	forged.Recover(certificate.Record{Generation: membership.MaxGeneration})
	rotateAdminKey(original)
	voter, forger := joinServer(t, mesh, 0, original, nil), joinMirror(t, mesh, 1, forged)
	if _, err := voter.newRecoverer().Draft(t.Context(), DraftRequest{}); err == nil || !strings.Contains(err.Error(), "--remove") {
		t.Errorf("Draft = %v, expected an error that names --remove", err)
	}
	if file, _ := voter.draftRecovery(t, DraftRequest{RemovedServers: []string{forger.self.String()}}); file.First.Recovery.Record.Generation != 1 {
		t.Errorf("record=%+v, expected generation 1", file.First.Recovery.Record)
	}

	lost, recovered := createRecovery(t, archive)
	mesh = newMesh(t)
	voter, holder := joinServer(t, mesh, 0, lost, nil), joinMirror(t, mesh, 1, recovered)
	if file, _ := voter.draftRecovery(t, DraftRequest{RemovedServers: []string{holder.self.String()}}); !file.First.Recovery.Record.Supersedes(recovered.Current().Header.RecordHash) {
		t.Errorf("record=%+v, expected it to supersede the authorized record of the removed server", file.First.Recovery.Record)
	}
}

// An operator's key stops no voter, so the archive can go on. Whatever the correct keys have signed by then, in any
// order and in any copy of the file, the signature of a lying voter must not complete it.
func TestNoVoterCompletesAnUnfinishedRecovery(t *testing.T) {
	t.Parallel()
	source, mesh := ledgertest.Open(t, archive), newMesh(t)
	source.Advance()
	voter, liar := joinServer(t, mesh, 0, source, nil), joinServer(t, mesh, 3, source.Fork(), nil)
	joinServer(t, mesh, 1, source.Fork(), nil)
	keys := []signing.PrivateKey{archive.AdminKey, archive.OperatorKeys[1], archive.OperatorKeys[2]}
	for _, usesOperatorKeys := range []bool{false, true} {
		draft, err := voter.newRecoverer().Draft(t.Context(), DraftRequest{UsesOperatorKeys: usesOperatorKeys})
		require.NoError(t, err)
		accepted := []signing.PrivateKey{archive.FindServerKey(liar.self)}
		for start := range keys {
			file := draft.File
			for _, key := range slices.Concat(keys[start:], keys[:start]) {
				if file.Sign(key) == nil {
					accepted = append(accepted, key)
				}
			}
		}
		draft.File.First = certificate.EndorseRecovery(archive.ID, draft.File.First, accepted...)
		if err := draft.File.CheckSignatures(); !errors.Is(err, membership.ErrUnauthorized) || len(accepted) == 1 {
			t.Errorf("usesOperatorKeys=%t: CheckSignatures = %v after signatureCount=%d, expected ErrUnauthorized", usesOperatorKeys, err, len(accepted))
		}
	}
}

// The admins have completed the recovery, and the voters for which operators signed have not heard of it.
func TestCompleteRecoveryThatStartsLateDiscardsNoSave(t *testing.T) {
	t.Parallel()
	original, mesh := ledgertest.Open(t, archive), newMesh(t)
	original.Advance()
	completed, voter := original.Fork(), joinServer(t, mesh, 0, original, nil)
	file, _ := voter.draftRecovery(t, DraftRequest{})
	publishFiles(original, "later", 1)
	liar := joinServer(t, mesh, 3, completed, nil)
	signWithKeys(t, &file, archive.OperatorKeys[1], archive.OperatorKeys[2], archive.FindServerKey(liar.self), archive.AdminKey)
	require.NoError(t, completed.Current().History.StartGeneration(t.Context(), file.First, file.Members))
	voter.requireAction(t, liar, certificate.AwaitAcceptance)
	joinMirror(t, mesh, 0, original.Fork()).requireAction(t, liar, certificate.Follow)
	if next, _ := voter.draftRecovery(t, DraftRequest{}); next.First.Recovery.Record.BaseHash != original.Current().HeaderHash ||
		!next.First.Recovery.Record.Supersedes(file.First.Certificate.Header.RecordHash) {
		t.Errorf("record=%+v, expected one that keeps the later save and supersedes the completed one", next.First.Recovery.Record)
	}
}
