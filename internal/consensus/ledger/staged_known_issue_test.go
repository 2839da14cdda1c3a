package ledger_test

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// An auditor that has imported the ledger then expects the object in an earlier inventory than its holder does.
func TestKnownIssueImportDatesATwiceStagedObjectEarlier(t *testing.T) {
	l, operation := ledgertest.Open(t, membershiptest.New(1, 1)), changesettest.Add("file", []byte("data"))
	l.Stage("first", operation)
	l.Stage("second", operation)
	l.Advance(l.SignStageChange(changeset.StageChange{Action: changeset.StageDiscard, Name: "second"}))
	followed, isFollowed, followedErr := l.LookupID(operation.Object.ID)
	imported, isImported, importedErr := l.Fork().LookupID(operation.Object.ID)
	require.NoError(t, errors.Join(followedErr, importedErr))
	require.Equal(t, "isFound", isFollowed && isImported, true)
	knownissue.ExpectFailure(t, imported.AddedEpoch == followed.AddedEpoch, "addedEpoch=%d after an import, and %d without one", imported.AddedEpoch, followed.AddedEpoch)
}
