package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// sybilServerCount is the number of servers of operator 0. Other operators have two.
const sybilServerCount = 12

// archive applies the production rules of package changeset, with real signatures, and memoizes
// them. Its headers omit the parent hash and the time, so that schedules share their states.
type archive struct {
	membershiptest.Archive
	// admissions is by operator index. The last is that of one more operator, which no genesis has.
	admissions []membership.Admission
	// operatorIndexes is by server index.
	operatorIndexes []int
	serverIndexes   map[signing.PublicKey]int
	genesis         *archiveState

	memo          *Memo
	pages         pageStore
	signedChanges memoTable[change, changeset.Change]
	states        memoTable[certificate.Header, *archiveState]
	memberships   memoTable[signing.Hash, *membership.Membership]
}

type archiveState struct {
	changeset.State
	voters membership.VoterSet
	// built is by the encoded pending changes. verified holds nil for an invalid proposal.
	built    memoTable[string, *transition]
	verified memoTable[proposalKey, *archiveState]
}

type proposalKey struct {
	header  certificate.Header
	changes string
}

// transition is the result of a Build.
type transition struct {
	header             certificate.Header
	accepted, rejected []change
}

// emptyIndex is correct here because the files of a schedule have distinct contents.
type emptyIndex struct{}

func (emptyIndex) FindObjects([]content.Object) (map[int]changeset.KnownObject, error) {
	return nil, nil
}

func newArchive(memo *Memo, key archiveKey) *archive {
	a := &archive{
		Archive:       membershiptest.Archive{AdminKey: membershiptest.DeriveKey("admin"), PublisherKey: membershiptest.DeriveKey("publisher")},
		serverIndexes: map[signing.PublicKey]int{}, pages: pageStore{pages: manifest.PageSet{}}, memo: memo,
	}
	founding := membership.Founding{Admins: []signing.PublicKey{a.AdminKey.Public()}, AdminThreshold: 1, Publishers: []signing.PublicKey{a.PublisherKey.Public()}}
	for index := range key.operatorCount + 1 {
		a.admissions = append(a.admissions, a.addOperator(index))
	}
	founding.Operators = a.admissions[:key.operatorCount]
	if key.isGrown {
		founding.Operators = a.admissions[:1]
	}
	a.Genesis = must(membership.NewGenesis("Simulated archive", membership.DefaultPolicy(), founding))
	a.ID = a.Genesis.ArchiveID()
	a.genesis = a.getState(certificate.GenesisHeader(a.Genesis), a.Genesis.Members)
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

func (a *archive) getState(header certificate.Header, members *membership.Membership) *archiveState {
	header.ParentHash, header.ChangeSetHash, header.VoterSetHash = signing.Hash{}, signing.Hash{}, signing.Hash{}
	return a.states.get(header, func() *archiveState {
		members = a.memberships.get(header.MembershipRoot, func() *membership.Membership { return members })
		return &archiveState{voters: members.VoterSet(), State: changeset.State{
			ArchiveID: a.ID, Policy: a.Genesis.Policy, Header: header, Members: members,
			Tree: manifest.Tree{Root: header.ManifestRoot, Source: &a.pages}, Objects: emptyIndex{},
			Table: manifest.Table{Root: header.TableRoot, Source: &a.pages},
		}}
	})
}

// build is [changeset.State.Build].
func (a *archive) build(parent *archiveState, pending []change) *transition {
	return parent.built.get(string(encodeChanges(pending)), func() *transition {
		a.memo.transitionCount.Add(1)
		signed := a.signChanges(pending)
		result, rejections, err := parent.Build(signed, 0)
		built := &transition{header: must(result, err).Header}
		for index, c := range pending {
			if rejection := rejections[signed[index].Hash()]; rejection == nil {
				built.accepted = append(built.accepted, c)
			} else if rejection.Code != changeset.CodeDeferred {
				built.rejected = append(built.rejected, c)
			}
		}
		return built
	})
}

// verify is [changeset.State.Verify] for every field of header except the parent hash and the time.
func (a *archive) verify(parent *archiveState, header certificate.Header, changes []change) (*archiveState, error) {
	header.ParentHash, header.UnixMilli = signing.Hash{}, 0
	child := parent.verified.get(proposalKey{header, string(encodeChanges(changes))}, func() *archiveState {
		a.memo.transitionCount.Add(1)
		set := a.signChanges(changes)
		slices.SortFunc(set, func(left, right changeset.Change) int {
			leftHash, rightHash := left.Hash(), right.Hash()
			return bytes.Compare(leftHash[:], rightHash[:])
		})
		header.ParentHash = parent.Header.Hash()
		result, err := parent.Verify(header, set)
		if err != nil {
			return nil
		}
		a.pages.add(result.NewPages)
		return a.getState(result.Header, result.Members)
	})
	if child == nil {
		return nil, errInvalidProposal
	}
	return child, nil
}

var errInvalidProposal = errors.New("the header is not the result of its change set")
