package upload

import (
	"errors"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestFullSiblingDoesNotDelayAnUpload(t *testing.T) {
	testWithJobs(t, func(t *testing.T) {
		siblings := membershiptest.New(1, 2)
		mesh := &fakeMesh{
			largeArchive: &siblings, behaviors: []behavior{full}, substitution: &Substitution{Delay: substitutionDelay}, isVerified: func(int) bool { return true },
		}
		batch := mesh.newBatch(make([]byte, maxInlineSize+1))
		mesh.ranking = append(mesh.ranking, 1-mesh.ranking[0])
		siblingKey := siblings.ServerKeys[mesh.ranking[1]].Public()
		batch.Mirrors[siblingKey] = download.Mirror{ID: siblingKey, URL: "http://1", Verified: true}
		acceptReceipts := func([]changeset.AttachedReceipt) error { return nil }
		startTime := time.Now()
		err := batch.Run(t.Context(), acceptReceipts)
		for errors.Is(err, ErrTooFewReceipts) && time.Since(startTime) < time.Minute {
			time.Sleep(time.Second)
			err = batch.Run(t.Context(), acceptReceipts)
		}
		require.NoError(t, err)
		if elapsed := time.Since(startTime); elapsed >= substitutionDelay {
			t.Errorf("the operator's other server has the file after elapsed=%v", elapsed)
		}
		if items := mesh.substitution.ListItems(); len(items) > 0 {
			t.Errorf("itemCount=%d would be offered to the full server again, expected 0", len(items))
		}
	})
}
