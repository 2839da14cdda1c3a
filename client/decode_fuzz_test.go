package client

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func FuzzParseReference(f *testing.F) {
	for _, reference := range []string{"a/b", "/blake3:x", "sha256:a/b", "blake3:" + strings.Repeat("aB", 32), "sha256:" + strings.Repeat("0", 64)} {
		f.Add(reference)
	}
	f.Fuzz(func(t *testing.T, reference string) {
		actual, err := parseReference(reference)
		switch {
		case err != nil && !errors.Is(err, ErrInvalidArgument):
			t.Errorf("parseReference(%q): err=%v, expected ErrInvalidArgument", reference, err)
		case err != nil:
		case actual.path == "" && actual.String() != strings.ToLower(reference), actual.path != "" && actual.path != strings.TrimPrefix(reference, "/"):
			t.Errorf("parseReference(%q) = %s", reference, actual)
		}
	})
}

func FuzzParsedRangeStaysWithinTheFile(f *testing.F) {
	for _, text := range []string{"0-0", "5-", "-5", "3-2", "0-4611686018427387903"} {
		f.Add(text, int64(10))
	}
	f.Fuzz(func(t *testing.T, text string, size int64) {
		parsed, err := ParseRange(text)
		if err != nil || size < 0 {
			return
		}
		if offset, length, err := parsed.Clamp(size); err == nil && (offset < 0 || length < min(size, 1) || length > size-offset) {
			t.Errorf("range=%q of size=%d: offset=%d length=%d", text, size, offset, length)
		}
	})
}

func FuzzDamagedCheckpointFileIsIgnored(f *testing.F) {
	voters := membershiptest.New(4, 4).Genesis.Members.VoterSet()
	header := certificate.Header{Epoch: 7, NextVoterSetHash: voters.Hash()}
	f.Add(signing.Encode(checkpointFile{Version: checkpointFileVersion, Header: header, Voters: voters, HeaderHash: header.Hash()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		tracker, err := newEpochTracker(signing.Hash{}, certificate.Checkpoint{}, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(tracker.filePath, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, err := tracker.load(); err != nil || (actual.Header != (certificate.Header{}) && (actual.Header != header || actual.Voters.Hash() != voters.Hash())) {
			t.Errorf("checkpoint=%+v, expected none or header=%+v with its voters", actual, header)
		}
	})
}
