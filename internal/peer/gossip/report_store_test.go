package gossip

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// reportFixture holds one valid report of each kind against server 1.
type reportFixture struct {
	*testMesh
	accused signing.PublicKey
	encoded [reportKindCount][]byte
}

func newReportFixture() reportFixture {
	m := &testMesh{archive: newArchive(3, 3, 0)}
	key := m.archive.ServerKeys[1]
	signVote := func(value byte) evidence.SignedVote {
		vote := certificate.Vote{Type: certificate.Prepare, Incarnation: signing.Incarnation{value}, Epoch: 1, HeaderHash: signing.Hash{value}}
		return signing.Sign(key, m.archive.ID, vote)
	}
	f := reportFixture{testMesh: m, accused: key.Public()}
	f.encoded[ReportEvidence] = signing.Encode(m.newEvidence(1))
	f.encoded[ReportConflict] = signing.Encode(evidence.VoteConflict{First: signVote(1), Second: signVote(2)})
	f.encoded[ReportLoss] = f.encodeLoss(1000)
	return f
}

func (f reportFixture) encodeLoss(unixMilli int64) []byte {
	response := challenge.Response{UnixMilli: unixMilli, Answers: []challenge.Answer{{Status: challenge.StatusRetracted}}}
	return signing.Encode(challenge.Loss{Response: signing.Sign(f.archive.ServerKeys[1], f.archive.ID, response)})
}

// openService returns a service that is never run or stopped, so it writes nothing at shutdown.
func (f reportFixture) openService(t *testing.T, dataDirectory string) *Service {
	t.Helper()
	service, err := New(Config{
		DataDirectory: dataDirectory, ArchiveID: f.archive.ID, Key: f.archive.ServerKeys[0], Policy: f.archive.Genesis.Policy,
		Network: &scriptedNetwork{}, SetAddress: func(signing.PublicKey, string) {}, Ledger: newFakeLedger(f.archive.Genesis.Members),
	})
	require.NoError(t, err)
	return service
}

// requireStoredReport restarts from the files of service. A nil expected means no report.
func (f reportFixture) requireStoredReport(t *testing.T, service *Service, kind ReportKind, expected []byte) *Service {
	t.Helper()
	restarted := f.openService(t, service.config.DataDirectory)
	isIndexed := !restarted.reports.lacks(ReportID{Kind: kind, ServerIndex: 1})
	if actual, _ := restarted.readReport(reportSlot{kind, 1}); isIndexed != (expected != nil) || !bytes.Equal(actual.encoded, expected) {
		t.Fatalf("%s after a restart: isIndexed=%t report=%x, expected %x", kind, isIndexed, actual.encoded, expected)
	}
	return restarted
}

func TestSubmittedReportSurvivesACrashAndADamagedFileIsReplaced(t *testing.T) {
	f := newReportFixture()
	for kind := range reportKindCount {
		service, encoded := f.openService(t, t.TempDir()), f.encoded[kind]
		corrupted := slices.Clone(encoded)
		corrupted[len(corrupted)-1] ^= 1
		for _, damaged := range [][]byte{nil, encoded[:1], encoded[:len(encoded)/2], encoded[:len(encoded)-1], make([]byte, len(encoded)), corrupted} {
			require.NoError(t, service.submitReport(kind, encoded))
			f.requireStoredReport(t, service, kind, encoded)
			require.NoError(t, os.WriteFile(service.getReportPath(kind, f.accused), damaged, 0o644))
			service = f.requireStoredReport(t, service, kind, nil)
		}
	}
}

func TestCrashWhileAReportIsReplacedKeepsTheOldOne(t *testing.T) {
	f := newReportFixture()
	service, newer := f.openService(t, t.TempDir()), f.encodeLoss(2000)
	require.NoError(t, service.submitReport(ReportLoss, f.encoded[ReportLoss]))
	for _, writtenLength := range []int{0, len(newer) / 2, len(newer)} {
		require.NoError(t, os.WriteFile(filepath.Join(service.directory, ".tmp-1"), newer[:writtenLength], 0o600))
		service = f.requireStoredReport(t, service, ReportLoss, f.encoded[ReportLoss])
	}
	require.NoError(t, errors.Join(service.submitReport(ReportLoss, newer), service.submitReport(ReportLoss, f.encoded[ReportLoss])))
	f.requireStoredReport(t, service, ReportLoss, newer)
}

func TestReportsAndAddressesAreWrittenAfterTheDiskRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newTestMesh(t, newArchive(3, 3, 0))
		f, dataDirectory := newReportFixture(), filepath.Join(t.TempDir(), "unmounted")
		node := m.start(0, func(c *Config) { c.DataDirectory = dataDirectory })
		require.NoError(t, node.submitReport(ReportEvidence, f.encoded[ReportEvidence]))
		node.recordAddress(f.accused, "peer-1")
		time.Sleep(5 * time.Minute)
		require.NoError(t, os.Mkdir(dataDirectory, 0o755))
		time.Sleep(5 * time.Minute)
		restarted := f.requireStoredReport(t, node.Service, ReportEvidence, f.encoded[ReportEvidence])
		if actual := restarted.addresses.signed[f.accused]; actual != "peer-1" {
			t.Errorf("address=%q after a restart, expected peer-1", actual)
		}
	})
}

func FuzzStoredFiles(f *testing.F) {
	fixture := newReportFixture()
	for _, encoded := range fixture.encoded {
		f.Add(encoded)
	}
	f.Add([]byte(`{"` + fixture.accused.String() + `": "peer-1"}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		service := fixture.openService(t, t.TempDir())
		require.NoError(t, os.WriteFile(service.getAddressPath(), data, 0o644))
		for kind := range reportKindCount {
			require.NoError(t, os.WriteFile(service.getReportPath(kind, fixture.accused), data, 0o644))
		}
		service = fixture.openService(t, service.config.DataDirectory)
		ids, _ := service.reports.summarize()
		for _, id := range ids {
			if _, found := service.readReport(id.getSlot()); !found || id.ServerIndex != 1 {
				t.Errorf("loaded report %+v: found=%t, expected a readable report against serverIndex=1", id, found)
			}
		}
	})
}

func TestStalledWriteOfDetectedEvidenceDelaysNoOtherAttestation(t *testing.T) {
	f := newReportFixture()
	service, detected, finished := f.openService(t, t.TempDir()), make(chan struct{}), make(chan int, 3)
	service.OnEvidence(func(evidence.Evidence, evidence.Finding) { close(detected) })
	acceptAttestation := func(index int, isFull bool) {
		verified := f.sign(index, signing.Incarnation{1}, 1, func(s *attestation.Statement) { s.Full = isFull })
		service.acceptUpdates(f.accused, []Update{newFullUpdate(index, verified)})
		finished <- index
	}
	acceptAttestation(1, false)
	<-finished
	service.reports.writeMutex.Lock() // A write to a stalled disk holds it.
	go acceptAttestation(1, true)
	<-detected
	go acceptAttestation(2, false)
	select {
	case <-finished:
	case <-time.After(time.Minute):
		t.Fatal("another server's attestation waits for the write")
	}
	service.reports.writeMutex.Unlock()
	<-finished
	if !f.openService(t, service.config.DataDirectory).reports.isExcluded(1) {
		t.Error("the evidence is not stored")
	}
}
