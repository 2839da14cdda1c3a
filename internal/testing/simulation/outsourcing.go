package simulation

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	// subjectResponseTime is the time from a challenge to its response, with a fetch.
	subjectResponseTime = 250 * time.Millisecond
	// These are the bytes of a query over a new connection with TLS and TCP, of a challenge, and of one proof.
	connectionBytes, challengeBytes, proofBytes = 3600, 500, 1400
	// cachedFileShare is the share of the files, the most popular ones, that a cheat can read from caches.
	cachedFileShare = 0.1
)

// witnessNetwork is an archive with the file sizes and the popularity of the reference network.
type witnessNetwork struct {
	serverCount, fileCount int
	// readRate is in reads a second. A crawler reads further whole files, uniformly, at crawlRate.
	readRate, crawlRate float64
	// liarShare of the servers lie as witnesses: for the subject if it cheats, and against it otherwise.
	liarShare float64
	// slowness is added to the subject's response time.
	slowness time.Duration
}

// outsourcer is the subject's strategy. The zero value is honest.
type outsourcer struct {
	// share of its files, or of its shards if byShard, are not stored.
	share   float64
	byShard bool
	// It fetches whole files. With these it prefers sources that do not testify.
	usesCaches, usesAccomplices bool
	keepsFetchedFiles           bool
}

type witnessFile struct {
	id    content.ID
	shard uint32
	// holders are the other holders, each of which delivers the file to readers at readRate.
	holders                []int
	readRate               float64
	isCached, isOutsourced bool
}

// witnessWorld is one server's shards, their other holders and its auditors. It runs
// audit.WitnessTrial and audit.OutsourcingTest.
type witnessWorld struct {
	witnessNetwork
	cheat  outsourcer
	policy membership.Policy
	random *rand.Rand
	// holders and files are by shard.
	holders   [][]int
	files     [][]*witnessFile
	filesByID map[content.ID]*witnessFile

	byteCount int
}

func newWitnessWorld(seed uint64, network witnessNetwork, cheat outsourcer) *witnessWorld {
	w := &witnessWorld{witnessNetwork: network, cheat: cheat, policy: membership.DefaultPolicy(), random: rand.New(rand.NewPCG(seed, 0))}
	w.files = make([][]*witnessFile, w.policy.ShardCount()*w.policy.HolderCount/w.serverCount)
	w.filesByID = map[content.ID]*witnessFile{}
	for range w.files {
		w.holders = append(w.holders, w.random.Perm(w.serverCount - 1)[:w.policy.HolderCount-1])
	}
	zipfSum := 10*math.Pow(float64(w.fileCount), 0.1) - 9.43 // The sum of rank^-0.9.
	for index := range w.fileCount * w.policy.HolderCount / w.serverCount {
		shard, rank := w.random.IntN(len(w.files)), float64(1+w.random.IntN(w.fileCount))
		rate := w.readRate*math.Pow(rank, -0.9)/zipfSum + w.crawlRate/float64(w.fileCount)
		file := &witnessFile{
			shard: uint32(shard), holders: w.holders[shard], readRate: rate / float64(w.policy.HolderCount),
			isCached: rank <= cachedFileShare*float64(w.fileCount), isOutsourced: w.random.Float64() < cheat.share,
		}
		if cheat.byShard {
			file.isOutsourced = float64(shard) < cheat.share*float64(len(w.files))
		}
		binary.BigEndian.PutUint64(file.id[:], uint64(index+1))
		w.files[shard], w.filesByID[file.id] = append(w.files[shard], file), file
	}
	return w
}

func (w *witnessWorld) isLiar(server int) bool {
	return float64(server) < w.liarShare*float64(w.serverCount)
}

func (w *witnessWorld) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// drawSource returns the holder from which the subject fetches file, or -1.
func (w *witnessWorld) drawSource(file *witnessFile) int {
	hasSilentSource := (w.cheat.usesCaches && file.isCached) || (w.cheat.usesAccomplices && slices.ContainsFunc(file.holders, w.isLiar))
	if !file.isOutsourced || hasSilentSource {
		return -1
	}
	file.isOutsourced = !w.cheat.keepsFetchedFiles
	return file.holders[w.random.IntN(len(file.holders))]
}

// testify returns the offset that witness reports for file, which was challenged at sentAt.
func (w *witnessWorld) testify(witness, source int, file *witnessFile, sentAt time.Duration) (time.Duration, bool) {
	period := audit.ComputeTrialPeriod(&w.policy)
	if w.isLiar(witness) && w.cheat.share > 0 {
		return (sentAt + period/2) % period, true
	}
	if w.isLiar(witness) {
		return w.drawDuration(period), true
	}
	// The log keeps the first delivery of a generation, which may have started before the trial.
	logStart := min(sentAt-w.drawDuration(period), 0)
	offset := logStart + time.Duration(min(w.random.ExpFloat64()/file.readRate, 1000)*float64(time.Second))
	if witness == source {
		offset = min(offset, sentAt+w.drawDuration(subjectResponseTime+w.slowness))
	}
	return offset, offset >= 0 && offset < period
}

func (w *witnessWorld) runTrial(suspect content.ID) audit.TrialResult {
	var shards []uint32
	for shard, files := range w.files {
		if len(files) > 0 {
			shards = append(shards, uint32(shard))
		}
	}
	var samples []*witnessFile
	anchor := shards[w.random.IntN(len(shards))]
	if file := w.filesByID[suspect]; file != nil {
		samples, anchor = append(samples, file), file.shard
	}
	witnesses := audit.DrawWitnesses(w.random, anchor, shards, func(shard uint32) []int { return w.holders[shard] })
	for index := 0; len(samples) < audit.TrialSampleCount; index++ {
		files := w.files[shards[index]]
		for _, fileIndex := range w.random.Perm(len(files)) {
			if files[fileIndex].id != suspect {
				samples = append(samples, files[fileIndex])
			}
		}
	}
	trial := audit.NewWitnessTrial(w.random, audit.TrialSampleCount, subjectResponseTime+w.slowness, &w.policy)
	testimonies := make([]audit.Testimony, len(witnesses))
	for index := range testimonies {
		testimonies[index] = audit.Testimony{}
	}
	for _, sent := range trial.Challenges {
		for _, sampleIndex := range sent.SampleIndexes {
			file := samples[sampleIndex]
			source := w.drawSource(file)
			for index, witness := range witnesses {
				if offset, isReported := w.testify(witness, source, file, sent.Offset); isReported && slices.Contains(file.holders, witness) {
					testimonies[index][sampleIndex] = offset
				}
			}
		}
	}
	// A server is auditor, subject and witness equally often, so it sends or receives each byte twice.
	w.byteCount += 2 * (connectionBytes*len(witnesses) + challengeBytes*len(trial.Challenges) + proofBytes*audit.TrialSampleCount)
	result := audit.TrialResult{LikelihoodRatio: trial.ComputeLikelihoodRatio(testimonies)}
	if index, found := trial.FindCoincidentSample(testimonies); found {
		result.Suspect = samples[index].id
	}
	return result
}

// outsourcingResult describes the subject's audits. detectedAt is the run's duration if most auditors never failed it.
type outsourcingResult struct {
	detectedAt, verifiedAfterDetection time.Duration
	maxFailingCount                    int
}

// runAudits audits the subject for duration, and rotates its auditors. It starts just after a screening, which is the worst time.
func (w *witnessWorld) runAudits(duration time.Duration) outsourcingResult {
	result := outsourcingResult{detectedAt: duration}
	tests, hasFollowed := make([]audit.OutsourcingTest, w.policy.AuditorCount), make([]bool, w.policy.AuditorCount)
	isPassing := slices.Repeat([]bool{true}, len(tests))
	failingCount, isUnverified := 0, false
	var listedSuspect content.ID
	testedAt, period := make([]time.Duration, len(tests)), audit.ComputeTrialPeriod(&w.policy)
	for elapsed := period; elapsed < duration; elapsed += period {
		isAccused, passCount, screeningIndex := failingCount > 0 || isUnverified, 0, -1
		if elapsed%w.policy.AuditorRotationInterval == 0 {
			index := int(elapsed/w.policy.AuditorRotationInterval) % len(tests)
			tests[index], hasFollowed[index], isPassing[index] = audit.OutsourcingTest{}, false, false
			screeningIndex = w.random.IntN(len(tests))
		}
		failingCount = 0
		for index := range tests {
			test := &tests[index]
			if isAccused && !hasFollowed[index] {
				hasFollowed[index], test.Suspect = true, cmp.Or(test.Suspect, listedSuspect)
				test.StartInvestigation()
			}
			if (test.IsInvestigating() && elapsed-testedAt[index] > test.ComputeTrialDelay(&w.policy)) || index == screeningIndex {
				test.RecordTrial(w.runTrial(test.Suspect))
				testedAt[index] = elapsed
			}
			isPassing[index] = !test.IsFailed() && (isPassing[index] || !isUnverified || !test.IsInvestigating())
			if test.IsFailed() {
				failingCount++
				listedSuspect = test.Suspect
			} else if isPassing[index] {
				passCount++
			}
		}
		isUnverified = 2*passCount <= len(tests)
		result.maxFailingCount = max(result.maxFailingCount, failingCount)
		if isUnverified {
			result.detectedAt = min(result.detectedAt, elapsed+period)
		} else if result.detectedAt < elapsed {
			result.verifiedAfterDetection += period
		}
	}
	return result
}

// timeChallengeChain returns the time to answer stepCount challenges, each of which depends on the previous
// answer, if one answer takes a log-normal time with the given median.
func timeChallengeChain(random *rand.Rand, stepCount int, median time.Duration) (total time.Duration) {
	for range stepCount {
		total += time.Duration(float64(median) * math.Exp(0.5*random.NormFloat64()))
	}
	return total
}
