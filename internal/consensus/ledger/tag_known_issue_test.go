package ledger_test

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// Each of two concurrent commands has found no tag that contradicts its own.
func TestKnownIssueVotersAcceptContradictoryNestedTags(t *testing.T) {
	l := ledgertest.Open(t, membershiptest.New(1, 1))
	signTag := func(directory, data string) changeset.Change {
		state := l.Publish(map[string][]byte{"survey/2026/a": []byte(data)})
		tag := &changeset.Tag{Directory: directory, Name: "v1", Epoch: state.Header.Epoch}
		return changesettest.SignAt(l.Archive, state.Members, state.Header.Epoch, changeset.Publication{Tag: tag})
	}
	inner, outer := signTag("survey/2026", "first"), signTag("survey", "second")
	l.Advance(inner)
	err := l.CheckChange(outer)
	knownissue.ExpectFailure(t, err != nil, "err=%v for a tag that selects another version than the one below it", err)
}
