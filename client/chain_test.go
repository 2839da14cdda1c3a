package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// removeOperator certifies an epoch that changes the voter set.
func removeOperator(mesh *apitest.Mesh, operatorIndex int) {
	source, keys := mesh.Source, mesh.Source.Archive
	operator := source.Current().Members.Operators[operatorIndex]
	change := membership.SignedChange{Change: membership.Change{Kind: membership.RemoveOperator, LastValidEpoch: 100, Operator: operator.Name, Revision: operator.Revision}}
	change = change.Endorse(keys.ID, keys.AdminKey, keys.OperatorKeys[0], keys.OperatorKeys[1])
	source.Advance(changeset.Change{Membership: &change})
}

func TestAChainOfSeveralPartsLeadsToTheNewestEpoch(t *testing.T) {
	mesh := apitest.Start(t, 6)
	removeOperator(mesh, 5)
	removeOperator(mesh, 4)
	mesh.Publish(map[string][]byte{"file": {1}})
	removeOperator(mesh, 3)
	reader := openReader(t, mesh, client.Options{})
	checkRead(t, reader, "file", []byte{1})

	data, err := reader.FetchArchiveFile(t.Context())
	path := filepath.Join(t.TempDir(), "archive.json")
	err = errors.Join(err, os.WriteFile(path, data, 0o600))
	require.NoError(t, err)
	if actual, err := trustfile.Load(path); err != nil || actual.Checkpoint.Header.Epoch != 4 || len(actual.Chain.Transitions) != 3 {
		t.Errorf("the archive file has epoch=%d transitionCount=%d err=%v, expected 4 and 3", actual.Checkpoint.Header.Epoch, len(actual.Chain.Transitions), err)
	}
}

func TestAPartialAnswerWithoutProgressIsRefused(t *testing.T) {
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": {1}})
	for _, chain := range []*certificate.Chain{nil, {}, {Latest: mesh.Source.Current().Certificate}} {
		mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) { answer.IsPartial, answer.Chain = true, chain }))
		_ = checkReadError(t, openReader(t, mesh, client.Options{}), "file", client.ErrVerification)
	}
}
