package simulation

import (
	"bytes"
	"fmt"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const lastValidEpoch = 900

type changeKind uint8

const (
	addFile changeKind = iota + 1
	claimVote
	admitOperator
	removeOperator
	excludeServer
	suspendVote
	// setWitnesses has the number of witnesses as its subject, and the revision in caughtUpEpoch.
	setWitnesses
)

// firstWitnessIndex is the server after the founder and its standby.
const firstWitnessIndex = 2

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

func (a *archive) signChanges(changes []change) (signed []changeset.Change) {
	for _, c := range changes {
		signed = append(signed, a.signedChanges.get(c, func() changeset.Change { return a.signChange(c) }))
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
		signed.Change = membership.Change{Kind: membership.AdmitOperator, LastValidEpoch: lastValidEpoch, Admission: &a.admissions[c.subject]}
		// Three sponsors leave two if one of them is removed first.
		signed = signed.Endorse(a.ID, a.AdminKey, a.OperatorKeys[c.subject]).Endorse(a.ID, a.OperatorKeys[:min(3, len(a.OperatorKeys))]...)
	case removeOperator:
		signed.Change = membership.Change{Kind: membership.RemoveOperator, LastValidEpoch: lastValidEpoch, Operator: getOperatorName(int(c.subject))}
		signed = signed.Endorse(a.ID, a.OperatorKeys[c.subject])
	case setWitnesses:
		signed.Change = membership.Change{Kind: membership.SetWitnesses, LastValidEpoch: lastValidEpoch, Revision: uint64(c.caughtUpEpoch)}
		for _, key := range a.ServerKeys[firstWitnessIndex:][:c.subject] {
			signed.Change.Keys = append(signed.Change.Keys, key.Public())
		}
		signed = signed.Endorse(a.ID, a.ServerKeys[0])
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
	files := changeset.SignPublication(a.PublisherKey, a.ID, 0, publication)
	receipt := changeset.Receipt{LastValidEpoch: lastValidEpoch, ObjectsHash: changeset.HashObjects([]content.Object{object})}
	// Every operator signs twice, so the file stays valid through admissions, removals and exclusions.
	for operatorIndex := range a.OperatorKeys {
		for _, key := range a.ServerKeys[a.getFirstServer(operatorIndex):][:2] {
			files.Receipts = append(files.Receipts, must(changeset.AttachReceipt(signing.Sign(key, a.ID, receipt), []uint32{0})))
		}
	}
	return files
}
