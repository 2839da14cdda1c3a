package deadline_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/deadline"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

var seedCount = flag.Uint64("seeds", 10_000, "schedules that the model explores")

const (
	tick      = 500 * time.Millisecond
	stepCount = 80
	// maxMutationSeedCount bounds the search for the schedule that refutes a mutation.
	maxMutationSeedCount = 50_000
)

// mutation disables one rule, in the inputs or the results of [deadline.State].
type mutation string

const (
	ignoresDeadline        mutation = "signs beyond the deadline of a later epoch"
	ignoresLifetime        mutation = "signs beyond the lifetime"
	forgetsPredecessor     mutation = "assumes that its earlier process signed nothing"
	ignoresVoterChange     mutation = "treats a change of voters as any epoch"
	ignoresLock            mutation = "signs after it has locked a change of voters"
	skipsRestart           mutation = "signs before Restart"
	ignoresAdoptedLock     mutation = "ignores the lock that Restart has found"
	forgetsAcknowledgement mutation = "signs an instant statement for the parent of an acknowledged epoch"
	omitsMargin            mutation = "waits without the clock margin"
	followsFewClocks       mutation = "takes its time from a majority of liars"
	needsFewerShares       mutation = "accepts a certificate with one share less"
	needsFewerWaits        mutation = "accepts waits with one share less"
	acceptsMinority        mutation = "accepts a certificate of 2f+1 voters that are no quorum"
	ignoresSoleSigner      mutation = "signs alone long after its lock"
	trustsOneClock         mutation = "accepts the expiry of a sole signer"
)

// header is a proposal or a certified epoch. voters has one bit for each of its next voters.
type header struct {
	id, epoch uint64
	voters    uint32
	// lockers has the correct voters that have committed it.
	lockers     uint32
	certifiedAt time.Duration
}

type server struct {
	rules *deadline.State
	epoch uint64
	lock  *header
	// isVoting is false until Restart has finished. hasLostState is set from the loss of its disk until then.
	isVoting, hasLostState, isLiar bool
}

// statement is identified by its epoch, and by the time from which no verifier accepts it.
type statement struct {
	epoch    uint64
	end      time.Duration
	hasNonce bool
}

// promise identifies the acknowledgements that a command can combine.
type promise struct {
	epoch  uint64
	voters uint32
}

// world holds the servers, and everything that they have signed. The adversary delivers all of it to anybody at
// any time. The verifier's clock is the true time, so a correct voter's is at most the margin ahead of that.
// The clock of a sole signer has no bound.
type world struct {
	random   *rand.Rand
	mutation mutation
	now      time.Duration
	servers  []*server
	// voterCount is the size of every voter set, and faultCount the number of servers that may be faulty at once.
	voterCount, faultCount int
	voterChangeShare       float64
	// chain has the certified headers, of which some servers may know nothing.
	chain    []*header
	proposal *header
	signers  map[statement]uint32
	// releases has, for each server, the earliest time at which one of its acknowledgements lets a command return.
	releases map[promise]map[int]time.Duration
	// returnedAt has the earliest time at which a command of each epoch can return.
	returnedAt map[uint64]time.Duration
	trace      []string
	isTraced   bool
	// certificateCount and commandCount show that a schedule has exercised the promise.
	certificateCount, commandCount int
}

func newWorld(seed uint64, mutated mutation) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), mutation: mutated, signers: map[statement]uint32{},
		releases: map[promise]map[int]time.Duration{}, returnedAt: map[uint64]time.Duration{},
	}
	w.voterCount = []int{1, 2, 4, 4, 4, 5, 7}[w.random.IntN(7)]
	w.faultCount, w.voterChangeShare = (w.voterCount-1)/3, float64(w.random.IntN(3))/4
	for range 2 * w.voterCount {
		started := &server{rules: deadline.New(-time.Minute, 0), isVoting: true}
		started.rules.FinishRestart(1)
		w.servers = append(w.servers, started)
	}
	w.chain = []*header{{voters: 1<<w.voterCount - 1}}
	return w
}

func (w *world) record(format string, arguments ...any) {
	if w.isTraced {
		w.trace = append(w.trace, fmt.Sprintf("%v: ", w.now)+fmt.Sprintf(format, arguments...))
	}
}

// listMembers returns the indexes of the servers in mask, in random order.
func (w *world) listMembers(mask uint32) []int {
	return slices.DeleteFunc(w.random.Perm(len(w.servers)), func(index int) bool { return mask>>index&1 == 0 })
}

// drawSubset returns all of mask, or each member with a probability of two thirds.
func (w *world) drawSubset(mask uint32) []int {
	isAll := w.random.IntN(3) == 0
	return slices.DeleteFunc(w.listMembers(mask), func(int) bool { return !isAll && w.random.IntN(3) == 0 })
}

// countWithLiars returns the members of voters that are in mask or lie.
func (w *world) countWithLiars(voters, mask uint32) (count int) {
	for index, member := range w.servers {
		if voters>>index&1 == 1 && (member.isLiar || mask>>index&1 == 1) {
			count++
		}
	}
	return count
}

func (w *world) hasSpareFault() bool {
	faultCount := 0
	for _, member := range w.servers {
		if member.isLiar || member.hasLostState {
			faultCount++
		}
	}
	return faultCount < w.faultCount
}

func (w *world) getNewest() *header { return w.chain[len(w.chain)-1] }

func (w *world) drawEpoch() uint64 {
	return w.getNewest().epoch - min(w.getNewest().epoch, uint64(w.random.IntN(3)))
}

func (w *world) passTime() { w.now += tick * time.Duration(1+w.random.IntN(2)*w.random.IntN(4)) }

// lockProposal lets some voters commit the next header. A header that is not certified may be replaced.
func (w *world) lockProposal() {
	parent := w.getNewest()
	if w.proposal == nil || w.random.IntN(8) == 0 {
		w.proposal = &header{id: w.random.Uint64(), epoch: parent.epoch + 1, voters: parent.voters}
		if w.random.Float64() < w.voterChangeShare {
			w.proposal.voters = 0
			for _, index := range w.random.Perm(len(w.servers))[:w.voterCount] {
				w.proposal.voters |= 1 << index
			}
		}
	}
	for _, index := range w.drawSubset(parent.voters) {
		if voter := w.servers[index]; voter.isVoting {
			w.advanceServer(index, parent.epoch)
			w.lockHeader(index, w.proposal)
			w.proposal.lockers |= 1 << index
		}
	}
	if w.countWithLiars(parent.voters, w.proposal.lockers) >= membership.QuorumSize(w.voterCount) {
		w.record("epoch=%d is certified, with voters=%b", w.proposal.epoch, w.proposal.voters)
		if w.proposal.voters != parent.voters { // Its command collects no acknowledgement.
			w.returnedAt[w.proposal.epoch] = w.now + freshness.MaxWait
		}
		w.proposal.certifiedAt = w.now
		w.chain, w.proposal = append(w.chain, w.proposal), nil
	}
}

func (w *world) lockHeader(index int, locked *header) {
	w.record("server=%d locks epoch=%d", index, locked.epoch)
	w.servers[index].lock = locked
	w.servers[index].rules.Lock(w.now, deadline.Lock{
		Epoch: locked.epoch, IsSoleSigner: freshness.HasSoleSigner(w.voterCount) && w.mutation != ignoresSoleSigner,
		ChangesVoters: locked.voters != w.chain[locked.epoch-1].voters && w.mutation != ignoresLock,
	})
}

func (w *world) advanceServer(index int, epoch uint64) {
	advanced := w.servers[index]
	if epoch <= advanced.epoch {
		return
	}
	changesVoters := w.chain[epoch].voters != w.chain[epoch-1].voters
	w.record("server=%d verifies epoch=%d", index, epoch)
	advanced.rules.Advance(w.now, epoch, changesVoters && w.mutation != ignoresVoterChange, freshness.Lifetime-tick*time.Duration(epoch%3))
	advanced.epoch = epoch
}

func (w *world) deliverEpoch() {
	epoch := w.drawEpoch()
	for _, index := range w.drawSubset(w.chain[epoch].voters | w.random.Uint32()) {
		w.advanceServer(index, epoch)
	}
}

// restartServer starts a new process, if a fault is left possibly with an old disk.
func (w *world) restartServer() {
	index := w.listMembers(w.chain[w.drawEpoch()].voters)[0]
	restarted, startedAt := w.servers[index], w.now
	if w.hasSpareFault() && w.random.IntN(2) == 0 {
		restarted.hasLostState, restarted.lock = true, nil
		restarted.epoch -= min(restarted.epoch, uint64(w.random.IntN(3)))
	}
	if w.mutation == forgetsPredecessor {
		startedAt -= time.Minute
	}
	w.record("server=%d starts at epoch=%d", index, restarted.epoch)
	restarted.rules, restarted.isVoting = deadline.New(startedAt, restarted.epoch), false
	if restarted.lock != nil {
		w.lockHeader(index, restarted.lock)
	}
	if w.mutation == skipsRestart {
		restarted.rules.FinishRestart(restarted.epoch + 1)
	}
}

// finishRestart gives a server the newest epoch and the lock of a quorum, in which liars report nothing.
func (w *world) finishRestart() {
	index := slices.IndexFunc(w.servers, func(member *server) bool { return !member.isVoting })
	if index < 0 {
		return
	}
	restarted := w.servers[index]
	voters := w.chain[restarted.epoch].voters
	quorum := slices.DeleteFunc(w.listMembers(voters)[:membership.QuorumSize(w.voterCount)], func(other int) bool { return w.servers[other].isLiar })
	for _, other := range quorum {
		w.advanceServer(index, w.servers[other].epoch)
	}
	if w.chain[restarted.epoch].voters != voters {
		return // Restart begins again among the new voters.
	}
	for _, other := range quorum {
		// A certified header has the highest lock of its epoch.
		lock := w.servers[other].lock
		isCertified := lock != nil && lock.epoch < uint64(len(w.chain)) && w.chain[lock.epoch] == lock
		if lock != nil && lock.epoch == restarted.epoch+1 && w.mutation != ignoresAdoptedLock && (isCertified || restarted.lock == nil || restarted.lock.epoch < lock.epoch) {
			w.lockHeader(index, lock)
		}
	}
	w.record("server=%d finishes Restart in epoch=%d", index, restarted.epoch+1)
	restarted.rules.FinishRestart(restarted.epoch + 1)
	restarted.isVoting, restarted.hasLostState = true, false
}

func (w *world) corruptServer() {
	if index := w.listMembers(w.chain[w.drawEpoch()].voters)[0]; w.hasSpareFault() {
		w.record("server=%d becomes a liar", index)
		w.servers[index].isLiar = true
	}
}

// drawClockOffset returns the error of a voter's time for one request. Liars choose it among the correct clocks.
func (w *world) drawClockOffset() time.Duration {
	if w.mutation == followsFewClocks {
		return freshness.ClockMargin + tick
	}
	return freshness.ClockMargin - tick*time.Duration(w.random.IntN(2)*w.random.IntN(5))
}

// requestStatement asks for a new statement, or for more shares of an earlier one.
func (w *world) requestStatement() {
	requested := statement{epoch: w.drawEpoch(), end: w.now + tick*time.Duration(1+w.random.IntN(10))}
	var clockError time.Duration
	if hasSoleSigner := freshness.HasSoleSigner(w.voterCount); w.random.IntN(4) == 0 || (hasSoleSigner && w.mutation != trustsOneClock) {
		requested.end, requested.hasNonce = w.now+freshness.NonceLifetime, true
	} else if hasSoleSigner {
		clockError = time.Minute
	}
	requested.end += clockError
	for _, index := range w.drawSubset(w.chain[requested.epoch].voters) {
		voter, remaining := w.servers[index], requested.end-w.now-clockError-w.drawClockOffset()
		if requested.hasNonce {
			remaining = deadline.NonceRemaining
		} else if w.mutation == ignoresLifetime {
			remaining = min(remaining, freshness.Lifetime)
		}
		err := voter.rules.Sign(w.now, requested.epoch, remaining)
		if err == nil || (w.mutation == ignoresDeadline && errors.Is(err, deadline.ErrSuperseded)) {
			w.record("server=%d signs %+v", index, requested)
			w.signers[requested] |= 1 << index
		}
	}
}

// checkInstantStatements asks every voter on behalf of a read that arrives now. That changes no state, so it follows every step.
func (w *world) checkInstantStatements() error {
	for later, returnedAt := range w.returnedAt {
		for epoch := later - min(later, 2); epoch < later && returnedAt <= w.now; epoch++ {
			var signers uint32
			for index, voter := range w.servers {
				if voter.rules.SignInstant(w.now, epoch) == nil || (w.mutation == forgetsAcknowledgement && voter.isVoting && voter.epoch == epoch+1) {
					signers |= 1 << index
				}
			}
			if w.countWithLiars(w.chain[epoch].voters, signers) >= freshness.CountRequiredShares(w.voterCount) {
				return fmt.Errorf("a command of epoch=%d has returned at %v, and servers=%b sign epoch=%d at %v", later, returnedAt, signers, epoch, w.now)
			}
		}
	}
	return nil
}

func (w *world) requestWaits() {
	epoch := w.drawEpoch()
	for _, index := range w.drawSubset(w.chain[w.drawEpoch()].voters) {
		voter := w.servers[index]
		wait, ok := voter.rules.Acknowledge(w.now, epoch)
		key := promise{epoch, w.chain[voter.epoch].voters}
		if !ok || key.voters>>index&1 == 0 {
			continue
		}
		if w.mutation == omitsMargin {
			wait = max(0, wait-freshness.ClockMargin)
		}
		if w.releases[key] == nil {
			w.releases[key] = map[int]time.Duration{}
		}
		if release, exists := w.releases[key][index]; !exists || w.now+min(wait, freshness.MaxWait) < release {
			w.record("server=%d acknowledges epoch=%d with wait=%v", index, epoch, wait)
			w.releases[key][index] = w.now + min(wait, freshness.MaxWait)
		}
	}
}

// findViolation returns an error if a verifier can accept a certificate after a command of a later epoch has returned.
func (w *world) findViolation() error {
	waitCount, shareCount := membership.QuorumSize(w.voterCount), freshness.CountRequiredShares(w.voterCount)
	if w.mutation == needsFewerWaits {
		waitCount = max(1, waitCount-1)
	}
	if w.mutation == needsFewerShares {
		shareCount = max(1, shareCount-1)
	}
	for key, releases := range w.releases {
		var released uint32
		for _, index := range slices.SortedFunc(maps.Keys(releases), func(a, b int) int { return int(releases[a] - releases[b]) }) {
			released |= 1 << index
			if returnedAt, exists := w.returnedAt[key.epoch]; w.countWithLiars(key.voters, released) >= waitCount && (!exists || max(releases[index], w.now) < returnedAt) {
				w.returnedAt[key.epoch] = max(releases[index], w.now)
				w.commandCount++
			}
		}
	}
	for signed, signers := range w.signers {
		if signed.end <= w.now {
			delete(w.signers, signed)
			continue
		}
		if w.countWithLiars(w.chain[signed.epoch].voters, signers) < shareCount {
			continue
		}
		w.certificateCount++
		for epoch, returnedAt := range w.returnedAt {
			if signed.epoch < epoch && returnedAt < signed.end {
				return fmt.Errorf("a command of epoch=%d returns at %v, while %+v is certified", epoch, returnedAt, signed)
			}
		}
	}
	return cmp.Or(w.checkInstantStatements(), w.checkMinority())
}

// checkMinority cuts off correct voters that are too few to certify the newest epoch again. After a command
// without a wait, they may sign its parent only for as long as a wait would have lasted.
func (w *world) checkMinority() error {
	newest, signerCount := w.getNewest(), 0
	if newest.epoch == 0 || w.now <= newest.certifiedAt+freshness.MaxWait {
		return nil
	}
	for index, voter := range w.servers {
		if w.chain[newest.epoch-1].voters>>index&1 == 1 && !voter.isLiar && voter.epoch < newest.epoch && voter.rules.SignInstant(w.now, newest.epoch-1) == nil {
			signerCount++
		}
	}
	shareCount := freshness.CountRequiredShares(w.voterCount)
	if w.mutation == acceptsMinority {
		shareCount = 2*w.faultCount + 1
	}
	if min(signerCount, membership.QuorumSize(w.voterCount)-1) >= shareCount {
		return fmt.Errorf("epoch=%d was certified at %v, and %d voters certify its parent at %v", newest.epoch, newest.certifiedAt, shareCount, w.now)
	}
	return nil
}

// recoverAndCorrupt uses one fault twice, which independent steps rarely do within a lifetime.
func (w *world) recoverAndCorrupt() {
	w.restartServer()
	if w.random.IntN(2) == 0 {
		w.requestStatement()
	}
	w.finishRestart()
	if w.random.IntN(4) == 0 {
		w.corruptServer()
	}
}

// run draws a weight for each kind of step, so that some schedules lack a kind of fault, or have few statements.
func (w *world) run() error {
	var steps []func()
	for _, step := range []func(){w.passTime, w.lockProposal, w.deliverEpoch, w.finishRestart, w.requestStatement, w.requestWaits} {
		steps = append(steps, slices.Repeat([]func(){step}, 1+w.random.IntN(2)*w.random.IntN(6))...)
	}
	for _, fault := range []func(){w.restartServer, w.corruptServer, w.recoverAndCorrupt} {
		steps = append(steps, slices.Repeat([]func(){fault}, w.random.IntN(2)*w.random.IntN(4))...)
	}
	// After an idle period commands have no wait, so a forgotten promise shows at once.
	hasIdlePeriods := w.random.IntN(2) == 0
	for range stepCount {
		if !hasIdlePeriods || w.random.IntN(8) > 0 {
			steps[w.random.IntN(len(steps))]()
		} else {
			w.now += freshness.MaxWait
		}
		if err := w.findViolation(); err != nil {
			return err
		}
	}
	return nil
}

func TestNoCertificateOutlastsALaterCommand(t *testing.T) {
	t.Parallel()
	exercisedCount := uint64(0)
	for seed := range *seedCount {
		explored := newWorld(seed, "")
		if explored.run() != nil {
			traced := newWorld(seed, "")
			traced.isTraced = true
			err := traced.run()
			for _, line := range traced.trace {
				t.Log(line)
			}
			t.Fatalf("seed=%d voterCount=%d: %v", seed, traced.voterCount, err)
		}
		if explored.certificateCount > 0 && explored.commandCount > 1 {
			exercisedCount++
		}
	}
	if 3*exercisedCount < *seedCount {
		t.Errorf("exercisedCount=%d of %d schedules have a certificate and two commands, expected a third", exercisedCount, *seedCount)
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	// These need a lost disk, an idle archive and a second fault, so the search starts near a known schedule.
	firstSeeds := map[mutation]uint64{skipsRestart: 27_000, ignoresAdoptedLock: 14_000}
	for _, mutated := range []mutation{
		ignoresDeadline, ignoresLifetime, forgetsPredecessor, ignoresVoterChange, ignoresLock,
		skipsRestart, ignoresAdoptedLock, omitsMargin, followsFewClocks, needsFewerShares, needsFewerWaits, forgetsAcknowledgement,
		acceptsMinority, ignoresSoleSigner, trustsOneClock,
	} {
		t.Run(string(mutated), func(t *testing.T) {
			t.Parallel()
			for offset := range uint64(maxMutationSeedCount) {
				seed := firstSeeds[mutated] + offset
				if err := newWorld(seed, mutated).run(); err != nil {
					t.Logf("seed=%d: %v", seed, err)
					return
				}
			}
			t.Errorf("none of %d schedules breaks the promise", maxMutationSeedCount)
		})
	}
}
