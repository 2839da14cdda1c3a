package mesh

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// cheatTopology has one non-voter in each operator, at the odd indexes.
var cheatTopology = testnet.Topology{OperatorCount: 9, ServerCount: 18}

// startCheats turns one non-voter of each of the first operators into a cheat.
func (m *testMesh) startCheats(kinds ...string) []testnet.Server {
	m.t.Helper()
	var indexes []int
	for position, kind := range kinds {
		indexes = append(indexes, 2*position+1)
		m.require(m.SetByzantine(kind, m.selectNames(2*position+1)...))
	}
	return m.selectServers(indexes...)
}

// requireNoDamage checks that every honest server is verified, that a save still works, and that
// nothing saved is lost.
func (m *testMesh) requireNoDamage() {
	m.t.Helper()
	m.waitForState(m.selectResponsive(), testnet.StateVerified)
	m.publish("final", 10, dataset.MixedSizes)
	m.requireOneRootPerEpoch()
	m.requireSavedFiles()
}

// drawSmallOrLarge gives one file in 20 a size at which parts of it can be dropped.
func drawSmallOrLarge(random *rand.Rand) int64 {
	if random.IntN(20) == 0 {
		return 400_000
	}
	return 1 + random.Int64N(4000)
}

func TestEveryCheatLosesItsHolderCredit(t *testing.T) {
	t.Parallel()
	// A mesh has at most 6 cheats, so each file keeps an honest holder.
	for name, group := range map[string]struct {
		fileCount int
		// Those that sign a lie end excluded. The others end unverified, or excluded.
		signingKinds, otherKinds []string
	}{
		"bytes":             {40, []string{"wrong-bytes", "shifted-bytes", "truncated-bytes"}, []string{"trickled-bytes", "claim-all-shards"}},
		"bytes for readers": {40, nil, []string{"wrong-bytes-readers", "shifted-bytes-readers", "truncated-bytes-readers", "trickled-bytes-readers"}},
		"selective bytes":   {40, nil, []string{"wrong-bytes-selective"}},
		"random and small":  {300, []string{"drop-files", "drop-smallest"}, []string{"drop-files-silent", "drop-files-admit", "drop-smallest-silent", "drop-smallest-admit"}},
		"cold and parts":    {300, []string{"drop-coldest", "drop-parts"}, []string{"drop-coldest-silent", "drop-coldest-admit", "drop-parts-silent", "drop-parts-admit"}},
		"attestations":      {40, []string{"equivocate-inventory", "equivocate-root", "equivocate-root-incarnations"}, []string{"equivocate-inventory-incarnations", "receipt-without-storing"}},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := startMesh(t, cheatTopology)
			mesh.publishAndWait("before", group.fileCount, drawSmallOrLarge)
			cheats := mesh.startCheats(slices.Concat(group.signingKinds, group.otherKinds)...)
			mesh.require(testnet.WaitUntilReady(mesh.newContext(), cheats))
			mesh.publish("during", 20, drawSmallOrLarge)
			for _, cheat := range cheats[:len(group.signingKinds)] {
				mesh.requireExclusion(cheat)
			}
			mesh.requireLastingDistrust(cheats, mesh.files)
			mesh.requireNoDamage()
		})
	}
}

func TestACheatingVoterIsExcludedAndNoSaveIsLost(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"equivocate-vote", "split-proposal", "omit-file"} {
		t.Run(kind, func(t *testing.T) {
			mesh := startMesh(t, testnet.Topology{OperatorCount: 5})
			mesh.publish("before", 10, dataset.MixedSizes)
			mesh.require(mesh.SetByzantine(kind, "server-002"))
			stopPublishing := mesh.keepPublishing("during")
			mesh.requireExclusion(mesh.selectServers(2)[0])
			stopPublishing()
			mesh.requireNoDamage()
		})
	}
}

func (m *testMesh) requireNoCreditWithoutCopy(cheats []testnet.Server, files []dataset.File) {
	m.t.Helper()
	for _, file := range files {
		report, err := m.selectResponsive()[0].FetchHolders(m.t.Context(), file.ID)
		m.require(err)
		for _, cheat := range cheats {
			if report.Includes(cheat) && !cheat.HasObject(file.ID) {
				m.t.Errorf("%s counts as a holder of %s, which it does not store", cheat.Name, file.Path)
			}
		}
	}
}

func TestAFalseRepairerIsDistrustedAndReplaced(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 12})
	files := mesh.publishAndWait("data", 40, drawSmallOrLarge)
	holders := mesh.selectHolders(files[0])
	others := mesh.State().Select(func(server testnet.Server) bool { return !slices.Contains(holders, server) })
	mesh.require(mesh.SetByzantine("false-repair", testnet.Names(others[:2])...))
	cheats := mesh.State().Select(func(server testnet.Server) bool { return server.Byzantine != "" })
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), cheats))
	mesh.waitForState(cheats, testnet.StateVerified)
	// A server that has just started takes no repair, so the cheats would promise none.
	mesh.require(testnet.Sleep(t.Context(), 2*mesh.policy.StartGracePeriod))
	mesh.require(mesh.Kill(testnet.Names(holders[3:])...))
	mesh.waitForState(holders[3:], testnet.StateUnverified)
	// The cheats lose their credit for as long as they report a repair that they do not do.
	mesh.waitForState(cheats, testnet.StateUnverified)
	mesh.waitForHolders(files, mesh.policy.RepairThreshold+1)
	mesh.requireNoCreditWithoutCopy(cheats, files)
	mesh.requireSavedFiles()
}

// Three such cheats and one honest server make a quorum of receipts.
func TestAFalseReceiptMakesItsSignerUnverifiedAndLosesNothing(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 10})
	mesh.require(mesh.SetByzantine("receipt-without-claiming", mesh.selectNames(7, 8, 9)...))
	cheats := mesh.selectServers(7, 8, 9)
	mesh.require(testnet.WaitUntilReady(mesh.newContext(), cheats))
	mesh.waitForState(mesh.State().Servers, testnet.StateVerified)
	files := mesh.publish("data", 40, drawSmallOrLarge)
	mesh.waitForHolders(files, mesh.policy.RepairThreshold+1)
	mesh.requireNoCreditWithoutCopy(cheats, files)
	// A save names only the first signers, so each cheat may need several.
	stopPublishing := mesh.keepPublishing("more")
	mesh.requireCause(cheats, "false_receipt")
	stopPublishing()
	mesh.requireLastingDistrust(cheats, files)
	mesh.require(mesh.Kill(testnet.Names(cheats)...))
	mesh.requireSavedFiles()
	mesh.requireRecoveryAsHonest(cheats)
}

func TestAReceiptThatFailsTheSpotCheckSavesNothingAndGainsNoCredit(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 7})
	startCheats := func(indexes ...int) {
		mesh.require(mesh.SetByzantine("receipt-failing-spot-check", mesh.selectNames(indexes...)...))
		mesh.require(testnet.WaitUntilReady(mesh.newContext(), mesh.selectServers(indexes...)))
	}
	startCheats(4, 5, 6)
	mesh.waitForState(mesh.selectResponsive(), testnet.StateVerified)
	files := mesh.publish("data", 20, drawSmallOrLarge)
	mesh.waitForHolders(files, mesh.policy.ReceiptCount)
	for _, file := range files {
		if actual := testnet.Names(mesh.selectHolders(file)); !slices.Equal(actual, mesh.selectNames(0, 1, 2, 3)) {
			t.Fatalf("%v store %s, expected the four honest servers", actual, file.Path)
		}
	}
	// The credit is checked until the receipts' grace period and one pass lifetime have ended.
	for deadline := time.Now().Add(mesh.policy.ReceiptGracePeriod + mesh.policy.PassLifetime); time.Now().Before(deadline); {
		mesh.requireNoCreditWithoutCopy(mesh.selectServers(4, 5, 6), files)
		mesh.require(testnet.Sleep(t.Context(), mesh.policy.AttestationMinInterval))
	}

	// All seven sign a receipt, but only three pass the spot check.
	startCheats(3)
	if _, err := mesh.tryPublish(mesh.newContext(), "refused", 1, dataset.FixedSize(2000)); err == nil || !strings.Contains(err.Error(), "failed the spot check") {
		t.Fatalf("publish = %v, expected a failed spot check", err)
	}
	mesh.requireSavedFiles()
}

// requireCause waits until every observer reports each of cheats as unverified for one of expectedCauses.
func (m *testMesh) requireCause(cheats []testnet.Server, expectedCauses ...string) {
	m.t.Helper()
	ctx := m.newContext()
	m.require(testnet.WaitForEach(ctx, m.selectObservers(), func(observer testnet.Server) error {
		reports, err := observer.FetchServers(ctx)
		for _, cheat := range cheats {
			if report := reports[cheat.ID]; report.State != testnet.StateUnverified || !slices.Contains(expectedCauses, report.Cause) {
				err = errors.Join(err, fmt.Errorf("%s has state=%q and cause=%q, expected unverified and one of %q", cheat.Name, report.State, report.Cause, expectedCauses))
			}
		}
		return err
	}))
}

// requireRecoveryAsHonest restarts cheats as honest servers, and waits until they are verified.
func (m *testMesh) requireRecoveryAsHonest(cheats []testnet.Server) {
	m.t.Helper()
	m.hasFormerCheats = true
	m.require(m.SetByzantine("", testnet.Names(cheats)...))
	m.waitForState(cheats, testnet.StateVerified)
}

// These cheats store and prove their files and sign no lie about themselves, so nothing counts as
// evidence against them. They must be unverified until they stop, must change no honest server's
// state, and must not shield another cheat.
func TestAccusationsAndFloodsMakeOnlyTheirSendersUnverified(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]struct {
		kinds, expectedCauses []string
		// refusalMetric rises on honest servers, which shows that the cheats were active.
		refusalMetric string
	}{
		"verdicts":    {[]string{"false-accusation", "collude", "invalid-challenges"}, []string{"false_verdicts", "misconduct"}, invalidReportMetric},
		"collusion":   {[]string{"collude", "collude", "collude"}, []string{"false_verdicts"}, ""},
		"evidence":    {[]string{"forged-evidence", "replayed-evidence", "cross-archive-evidence"}, []string{"misconduct"}, invalidReportMetric},
		"withholding": {slices.Repeat([]string{"withhold-gossip"}, 6), []string{"withholding"}, ""},
		"flooding":    {[]string{"flood"}, []string{"misconduct"}, "mirrormesh_voter_invalid_messages_total"},
	} {
		t.Run(name, func(t *testing.T) {
			mesh := startMesh(t, cheatTopology)
			files := mesh.publishAndWait("before", 40, drawSmallOrLarge)
			cheats := mesh.startCheats(group.kinds...)
			mesh.require(testnet.WaitUntilReady(mesh.newContext(), cheats))
			mesh.require(errors.Join(mesh.SetByzantine("claim-all-shards", "server-015"), mesh.SetByzantine("wrong-bytes", "server-017")))
			mesh.requireExclusion(mesh.selectServers(17)[0])
			// Repairs may have given server-015 every earlier file, which would make its claim true.
			mesh.publish("during", 20, drawSmallOrLarge)
			mesh.requireLastingDistrust(append(mesh.selectServers(15), cheats...), files)
			mesh.requireCause(cheats, group.expectedCauses...)
			if group.refusalMetric != "" {
				if sums, err := testnet.SumMetrics(t.Context(), mesh.selectResponsive(), group.refusalMetric); err != nil || sums[0] == 0 {
					t.Errorf("SumMetrics(%s) = %v, %v, expected refusals", group.refusalMetric, sums, err)
				}
			}
			mesh.requireNoDamage()
			mesh.requireRecoveryAsHonest(cheats)
		})
	}
}

const invalidReportMetric = `mirrormesh_gossip_reports_total{result="invalid"}`

// buildDoubleAttestation returns evidence against key that is valid in the given archive.
func (m *testMesh) buildDoubleAttestation(key signing.PrivateKey, archiveID signing.Hash) evidence.Evidence {
	first := attestation.Statement{Sequence: 1, PublicURL: "http://first.invalid", PeerAddress: "first.invalid:1"}
	second := first
	second.Inventory.Shards = attestation.NewShardSet(1)
	result := evidence.NewDoubleAttestation(archiveID, signing.Sign(key, archiveID, first), signing.Sign(key, archiveID, second))
	_, err := result.Verify(archiveID)
	m.require(err)
	return result
}

func (m *testMesh) requireEvidenceStatus(expected int, submitted evidence.Evidence) {
	m.t.Helper()
	path := filepath.Join(m.writeTree(map[string][]byte{"evidence": evidence.EncodeFile(submitted)}), "evidence")
	m.requireStatus(expected, "--data-binary", "@"+path, m.selectResponsive()[0].PublicURL+"/v1/evidence")
}

func (m *testMesh) loadArchive() trustfile.File {
	m.t.Helper()
	archive, err := trustfile.Load(m.State().ArchiveFile)
	m.require(err)
	return archive
}

func TestEvidenceFromAnotherArchiveExcludesNobody(t *testing.T) {
	mesh := startMesh(t, testnet.Topology{OperatorCount: 4, ServerCount: 5})
	accused, archiveID := mesh.selectServers(1)[0], mesh.loadArchive().ArchiveID
	key := mesh.State().Topology.DeriveKey(accused.Name)
	foreign := mesh.buildDoubleAttestation(key, signing.Hash{1})
	mesh.requireEvidenceStatus(http.StatusBadRequest, foreign)
	foreign.ArchiveID = archiveID
	mesh.requireEvidenceStatus(http.StatusBadRequest, foreign)
	mesh.requireNoDamage()

	// The same statements, signed for this archive, do exclude it.
	mesh.require(mesh.SetByzantine("withhold-gossip", accused.Name))
	mesh.requireEvidenceStatus(http.StatusOK, mesh.buildDoubleAttestation(key, archiveID))
	mesh.requireExclusion(accused)
}
