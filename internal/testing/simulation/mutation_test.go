//go:build mutation

package simulation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// mutation removes one rule from the product by replacing text in one file of package internal.
type mutation struct {
	name, file, original, replacement string
	test                              string
	expected                          Property
}

const (
	randomEpochTest   = "TestEpochSchedulesAreSafeAndLive"
	recoveryTest      = "TestRecoverySchedulesLoseNoHistoryUnattended"
	lostStateTest     = "TestLostStateSchedulesAreSafeAndLive"
	randomStorageTest = "TestStorageSchedulesAreSafeAndRecover"
)

var mutations = []mutation{
	{"no lock", "consensus/epoch/round.go", "if m.lock != nil && m.lockedBody.hash != hash {", "if false {", randomEpochTest, Agreement},
	{"no restart abstention", "consensus/epoch/restart.go", "m.restart.isFinished && !isAbstaining", "m.restart.isFinished && (true || isAbstaining)", randomEpochTest, NoDoubleSignature},
	{"abstention one round short", "consensus/epoch/restart.go", "m.round.number <= m.restart.round+1", "m.round.number <= m.restart.round", "TestRestartAbstainsBeyondTheHighestPosition", NoDoubleSignature},
	{"no abstention in the next epoch", "consensus/epoch/restart.go", "m.epoch == m.restart.epoch+1 && m.round.number == 0", "false", "TestRestartAbstainsBeyondTheHighestPosition", NoDoubleSignature},
	{"single restart query", "consensus/epoch/restart.go", "return r.heardSequence < sequence && sequence <= r.answeredSequence", "return r.incarnation != nil", "TestRestartAsksTwice", NoDoubleSignature},
	{"late answers discarded", "consensus/epoch/restart.go", "sequence > s.baseSequence && sequence <= s.sequence", "sequence == s.sequence", "TestRestartEndsAfterTwoRoundTripsUnderJitter", Liveness},
	{"anchor omits the lock", "consensus/epoch/machine.go", "m.hasLostLock = m.anchor.namesLostLock(m.epoch, m.lock)", "", lostStateTest, Agreement},
	{"no intact voter needed", "consensus/epoch/restart.go", "isSpanning(index) && s.responders[index].isIntact", "isSpanning(index)", lostStateTest, Agreement},
	{"intact after a voter change", "consensus/epoch/restart.go", "if !isObsolete && m.anchor.IsIncomplete {", "if m.anchor.IsIncomplete {", "TestVotersRestoredAcrossAVoterChangeStayIncomplete", Agreement},
	{"commit without witnesses", "consensus/epoch/witness.go", "if m.hasQuorum(isStored) {", "if true {", lostStateTest, Agreement},
	{"one witness of three suffices", "consensus/epoch/signers.go", "witnessCount >= min(len(s.getWitnesses())/2+1, usableCount)", "witnessCount >= min(1, usableCount)", lostStateTest, Agreement},
	{"timer runs during a check", "consensus/epoch/timeout.go", "round.isBuilding || m.checks.hasHash(round.getProposedHash()) || ", "", "TestSlowSchedulesAreSafeAndLive", Liveness},
	{"the wait for locks grows", "consensus/epoch/lock.go", "m.round.startedAt+m.config.RoundTimeout/4", "m.round.startedAt+m.getRoundTimeout()", "TestOverloadSchedulesResumeWithIdleVoters", Liveness},
	{"resends back off", "consensus/epoch/clock.go", "maxResendShift = 2", "maxResendShift = 5", "TestOutageSchedulesResumeWithTheQuorum", Liveness},
	{"no restart after a voter change", "consensus/epoch/restart.go", "isObsolete = previous.epoch == m.restart.epoch &&", "isObsolete = false &&", "TestRestartRepeatsAfterAVoterChange", NoDoubleSignature},
	{"records ordered by number", "format/certificate/decide.go", "record.Supersedes(p.Header.RecordHash) && ", "", recoveryTest, Durability},
	{"voters follow records", "format/certificate/decide.go", "p.IsVoter && !isAccepted", "false", recoveryTest, Durability},
	{"no proof of ancestry", "format/certificate/ancestry.go", "if ancestry.HeaderHash != known.Hash() {", "if false {", recoveryTest, Durability},
	{"no anchor", "consensus/epoch/machine.go", " || m.config.RequiredEpoch >= m.epoch", "", "TestGrowthSchedulesAreSafeAndLive", Agreement},
	{"lock not saved", "consensus/epoch/machine.go", "	if state.Lock != nil {", "	if false {", randomEpochTest, Agreement},
	{"one vote per server", "format/membership/membership.go", "d.voters = append(d.voters, operator.Voter)", "for _, server := range d.activeServers[index] { d.voters = append(d.voters, m.Servers[server].Key) }", randomEpochTest, OperatorQuorum},
	{"repeated signers count", "format/aggregate/signature.go", "index <= separateIndexes[position-1]", "index < separateIndexes[position-1]", randomEpochTest, OperatorQuorum},
	{"invalid shares replace signatures", "consensus/epoch/signatures.go", "return combined.HasSigner(signature.VoterIndex)", "return combined != nil", randomEpochTest, NoFalseAccusation},
	{"unverified lock relayed", "consensus/epoch/proposal.go", "Entry: m.round.entry, Vote: &accepted.vote,", "Entry: m.round.entry, Lock: message.Lock, Vote: &accepted.vote,", "TestCorruptionSchedulesAreSafeAndLive", NoFalseAccusation},
	{"roots not recomputed", "format/changeset/apply.go", "	if header != result.Header {", "	if result.Header = header; false {", randomEpochTest, Durability},
	{"no verification before signing", "format/challenge/response.go", "private.FindInvalidProof(); err != nil {", "private.FindInvalidProof(); false {", randomStorageTest, NoSelfEvidence},
	{"no emergency repair", "storage/repair/planner.go", "mustRepair := p.checkEmergency(v, window)", "mustRepair := p.checkEmergency(v, window); mustRepair = false", randomStorageTest, RepairDeadline},
	{"displacement ignores ranks", "storage/repair/release.go", "\t\t\tbreak\n", "\t\t\tcontinue\n", "TestDisplacementSchedulesKeepTheThreshold", HolderThreshold},
}

// TestSimulatorFindsEachRemovedRule compiles the simulator against a mutated copy of one file.
func TestSimulatorFindsEachRemovedRule(t *testing.T) {
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			command := exec.Command("go", "test", "-overlay", writeOverlay(t, m), "-count=1", "-vet=off", "-run", "^"+m.test+"$", ".")
			command.Env = append(os.Environ(), "SEED=", "SCHEDULES=30000", "STOP_AT="+string(m.expected))
			output, _ := command.CombinedOutput() // The exit status is 1 when the violation is found.
			violation := regexp.MustCompile(`SEED=\d+ violates ` + string(m.expected) + ` .*`).Find(output)
			if violation == nil {
				t.Fatalf("no violation of %s:\n%s", m.expected, output)
			}
			t.Logf("%s", violation)
		})
	}
}

func writeOverlay(t *testing.T, m mutation) (overlayPath string) {
	sourcePath := must(filepath.Abs(filepath.Join("../..", m.file)))
	source := string(must(os.ReadFile(sourcePath)))
	if count := strings.Count(source, m.original); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once; update the mutation", m.file, m.original, count)
	}
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	for path, data := range map[string][]byte{
		mutatedPath: []byte(strings.Replace(source, m.original, m.replacement, 1)),
		overlayPath: must(json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})),
	} {
		require.NoError(t, os.WriteFile(path, data, 0o644))
	}
	return overlayPath
}
