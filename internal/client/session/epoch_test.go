package session

import (
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func FuzzDamagedCheckpointFileIsIgnored(f *testing.F) {
	voters := membershiptest.New(4, 4).Genesis.Members.VoterSet()
	keys := membership.VoterKeys{Voters: voters}
	header := certificate.Header{Epoch: 7, NextVoterSetHash: keys.HashVoters()}
	f.Add(signing.Encode(checkpointFile{Version: checkpointFileVersion, Header: header, Voters: voters, HeaderHash: header.Hash()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		tracker, err := newEpochTracker(signing.Hash{}, certificate.Checkpoint{}, t.TempDir())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(tracker.filePath, data, 0o600))
		if actual, err := tracker.load(); err != nil || (actual.Header != (certificate.Header{}) && (actual.Header != header || getSavedKeys(actual).HashVoters() != keys.HashVoters())) {
			t.Errorf("checkpoint=%+v, expected none or header=%+v with its voters", actual, header)
		}
	})
}
