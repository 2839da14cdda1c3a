package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

const (
	// sybilServerCount is the number of servers of operator 0. Other operators have two.
	sybilServerCount = 12
	// maxTransitionCount bounds the memoized transitions of one simulator, at about 2 KB each.
	maxTransitionCount = 60_000
	lastValidEpoch     = 900
)

type changeKind uint8

const (
	addFile changeKind = iota + 1
	claimVote
	admitOperator
	removeOperator
	excludeServer
	suspendVote
)

// change describes a signed change. subject is the index of a file, a server or an operator.
type change struct {
	kind          changeKind
	subject       uint8
	caughtUpEpoch uint8
}

// encodeChanges returns the change set that the simulated voters exchange: a count, then the descriptions.
func encodeChanges(changes []change) []byte {
	data := []byte{byte(len(changes))}
	for _, c := range changes {
		data = append(data, byte(c.kind), c.subject, c.caughtUpEpoch)
	}
	return data
}

func decodeChanges(data []byte) (changes []change) {
	for index := range int(data[0]) {
		changes = append(changes, change{changeKind(data[1+3*index]), data[2+3*index], data[3+3*index]})
	}
	return changes
}

// archive applies the production rules of package changeset, with real signatures, and memoizes
// them. Its headers omit the parent hash and the time, so that schedules share their states.
type archive struct {
	membershiptest.Archive
	// admission is that of one more operator, which owns the last two server keys.
	admission membership.Admission
	// operatorIndexes is by server index.
	operatorIndexes []int
	serverIndexes   map[signing.PublicKey]int
	pages           manifest.PageSet
	genesis         *archiveState
	signedChanges   map[change]changeset.Change
	transitions     map[transitionKey]transition
}

type archiveState struct {
	changeset.State
	voters membership.VoterSet
}

type transitionKey struct {
	parent  certificate.Header
	changes string
	// proposed is zero for a Build.
	proposed certificate.Header
}

type transition struct {
	// child is nil if the proposal is invalid.
	child              *archiveState
	header             certificate.Header
	accepted, rejected []change
}

// emptyIndex is correct here because the files of a schedule have distinct contents.
type emptyIndex struct{}

func (emptyIndex) FindObjects([]content.Object) (map[int]content.Object, error) {
	return nil, nil
}

func newArchive(operatorCount int) *archive {
	a := &archive{
		Archive:       membershiptest.Archive{AdminKey: membershiptest.DeriveKey("admin"), PublisherKey: membershiptest.DeriveKey("publisher")},
		serverIndexes: map[signing.PublicKey]int{}, pages: manifest.PageSet{},
		signedChanges: map[change]changeset.Change{}, transitions: map[transitionKey]transition{},
	}
	founding := membership.Founding{Admins: []signing.PublicKey{a.AdminKey.Public()}, AdminThreshold: 1, Publishers: []signing.PublicKey{a.PublisherKey.Public()}}
	for index := range operatorCount {
		founding.Operators = append(founding.Operators, a.addOperator(index))
	}
	a.admission = a.addOperator(operatorCount)
	a.Genesis = must(membership.NewGenesis("Simulated archive", membership.DefaultPolicy(), founding))
	a.ID = a.Genesis.ArchiveID()
	a.genesis = a.newState(certificate.GenesisHeader(a.Genesis), a.Genesis.Members)
	return a
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getOperatorName(operatorIndex int) string { return fmt.Sprintf("operator-%d", operatorIndex) }

func (a *archive) addOperator(index int) membership.Admission {
	a.OperatorKeys = append(a.OperatorKeys, membershiptest.DeriveKey(getOperatorName(index)))
	admission := membership.Admission{
		Key: a.OperatorKeys[index].Public(), Name: getOperatorName(index), Prefix: fmt.Sprintf("198.18.%d.0/24", index),
		CapacityBytes: 1 << 40, ServerQuota: sybilServerCount,
	}
	for len(admission.Servers) < 2 || index == 0 && len(admission.Servers) < sybilServerCount {
		name := fmt.Sprintf("server-%d", len(a.ServerKeys))
		key := membershiptest.DeriveKey(name)
		a.serverIndexes[key.Public()] = len(a.ServerKeys)
		a.ServerKeys, a.operatorIndexes = append(a.ServerKeys, key), append(a.operatorIndexes, index)
		admission.Servers = append(admission.Servers, membership.NewServer{Key: key.Public(), Name: name})
	}
	return admission
}

// getFirstServer returns an operator's first voter. Its standby is the next server.
func (a *archive) getFirstServer(operatorIndex int) int {
	return slices.Index(a.operatorIndexes, operatorIndex)
}

func (a *archive) newState(header certificate.Header, members *membership.Membership) *archiveState {
	header.ParentHash, header.ChangeSetHash, header.VoterSetHash = signing.Hash{}, signing.Hash{}, signing.Hash{}
	return &archiveState{voters: members.VoterSet(), State: changeset.State{
		ArchiveID: a.ID, Policy: a.Genesis.Policy, Header: header, Members: members,
		Tree: manifest.Tree{Root: header.ManifestRoot, Source: a.pages}, Objects: emptyIndex{},
	}}
}

// build is [changeset.State.Build].
func (a *archive) build(parent *archiveState, pending []change) transition {
	key := transitionKey{parent: parent.Header, changes: string(encodeChanges(pending))}
	if known, ok := a.transitions[key]; ok {
		return known
	}
	result, rejections, err := parent.Build(a.signChanges(pending), 0)
	built := a.newTransition(must(result, err))
	for _, c := range pending {
		if rejection := rejections[a.signedChanges[c].Hash()]; rejection == nil {
			built.accepted = append(built.accepted, c)
		} else if rejection.Code != changeset.CodeDeferred {
			built.rejected = append(built.rejected, c)
		}
	}
	a.transitions[key] = built
	return built
}

// verify is [changeset.State.Verify] for every field of header except the parent hash and the time.
func (a *archive) verify(parent *archiveState, header certificate.Header, changes []change) (*archiveState, error) {
	header.ParentHash, header.UnixMilli = signing.Hash{}, 0
	key := transitionKey{parent: parent.Header, changes: string(encodeChanges(changes)), proposed: header}
	verified, ok := a.transitions[key]
	if !ok {
		set := a.signChanges(changes)
		slices.SortFunc(set, func(left, right changeset.Change) int {
			leftHash, rightHash := left.Hash(), right.Hash()
			return bytes.Compare(leftHash[:], rightHash[:])
		})
		header.ParentHash = parent.Header.Hash()
		if result, err := parent.Verify(header, set); err == nil {
			verified = a.newTransition(result)
		}
		a.transitions[key] = verified
	}
	if verified.child == nil {
		return nil, errInvalidProposal
	}
	return verified.child, nil
}

var errInvalidProposal = errors.New("the header is not the result of its change set")

func (a *archive) newTransition(result *changeset.Result) transition {
	a.pages.Add(result.Delta.NewPages...)
	return transition{child: a.newState(result.Header, result.Members), header: result.Header}
}

func (a *archive) signChanges(changes []change) (signed []changeset.Change) {
	for _, c := range changes {
		if _, ok := a.signedChanges[c]; !ok {
			a.signedChanges[c] = a.signChange(c)
		}
		signed = append(signed, a.signedChanges[c])
	}
	return signed
}

func (a *archive) signChange(c change) changeset.Change {
	var signed membership.SignedChange
	switch c.kind {
	case addFile:
		return changeset.Change{Files: a.signFile(c.subject)}
	case claimVote:
		signed = membership.NewVoteClaim(a.ID, a.ServerKeys[c.subject], getOperatorName(a.operatorIndexes[c.subject]), uint64(c.caughtUpEpoch))
	case admitOperator:
		signed.Change = membership.Change{Kind: membership.AdmitOperator, LastValidEpoch: lastValidEpoch, Admission: &a.admission}
		// Three sponsors leave two if one of them is removed first.
		signed = signed.Endorse(a.ID, a.AdminKey, a.OperatorKeys[len(a.OperatorKeys)-1]).Endorse(a.ID, a.OperatorKeys[:min(3, len(a.OperatorKeys))]...)
	case removeOperator:
		signed.Change = membership.Change{Kind: membership.RemoveOperator, LastValidEpoch: lastValidEpoch, Operator: getOperatorName(int(c.subject))}
		signed = signed.Endorse(a.ID, a.OperatorKeys[c.subject])
	case excludeServer:
		proof := evidence.NewDoubleVote(a.ID, a.signVote(c.subject, 1, 1), a.signVote(c.subject, 1, 2))
		return changeset.Change{Evidence: &proof}
	case suspendVote:
		conflict := evidence.VoteConflict{First: a.signVote(c.subject, 1, 1), Second: a.signVote(c.subject, 2, 2)}
		return changeset.Change{Conflict: &conflict}
	}
	return changeset.Change{Membership: &signed}
}

func (a *archive) signVote(serverIndex, incarnation, header uint8) signing.Signed[certificate.Vote] {
	vote := certificate.Vote{Type: certificate.Prepare, Incarnation: signing.Incarnation{incarnation}, Epoch: 1, HeaderHash: signing.Hash{header}}
	return signing.Sign(a.ServerKeys[serverIndex], a.ID, vote)
}

func getFilePath(fileIndex uint8) string { return fmt.Sprintf("files/%d", fileIndex) }

func (a *archive) signFile(fileIndex uint8) *changeset.FileChange {
	object := must(content.Describe(bytes.NewReader([]byte{fileIndex})))
	publication := changeset.Publication{
		LastValidEpoch: lastValidEpoch, Operations: []changeset.Operation{{Kind: changeset.Add, Path: getFilePath(fileIndex), Object: object}},
	}
	files := &changeset.FileChange{Publication: signing.Sign(a.PublisherKey, a.ID, publication)}
	receipt := changeset.Receipt{LastValidEpoch: lastValidEpoch, ObjectsHash: changeset.HashObjects([]content.Object{object})}
	// Every operator signs twice, so the file stays valid through admissions, removals and exclusions.
	for operatorIndex := range a.OperatorKeys {
		for _, key := range a.ServerKeys[a.getFirstServer(operatorIndex):][:2] {
			files.Receipts = append(files.Receipts, must(changeset.AttachReceipt(signing.Sign(key, a.ID, receipt), []uint32{0})))
		}
	}
	return files
}
