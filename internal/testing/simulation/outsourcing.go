package simulation

import (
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
	// witnessWindow is the period that witnesses are asked about, for a server that answers in 250 ms.
	witnessWindow = 1500 * time.Millisecond
	// connectionBytes is the cost of one query over a new connection, with TLS and TCP, and positionBytes that of a candidate.
	connectionBytes, positionBytes = 3200, 9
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
	// It fetches whole files, with decoyCount others of the cluster for each, and prefers sources that do not testify.
	decoyCount                  int
	usesCaches, usesAccomplices bool
}

type witnessFile struct {
	object content.Object
	// holders are the other holders, each of which delivers the file within a window with readChance.
	holders                []int
	readChance             float64
	isCached, isOutsourced bool
}

// witnessWorld is one server's shards, their other holders and its auditors. It runs
// audit.WitnessTrial and audit.OutsourcingTest.
type witnessWorld struct {
	witnessNetwork
	cheat  outsourcer
	policy membership.Policy
	random *rand.Rand
	shards [][]content.Object
	files  map[content.ID]*witnessFile

	trialCount, byteCount int
}

func newWitnessWorld(seed uint64, network witnessNetwork, cheat outsourcer) *witnessWorld {
	w := &witnessWorld{
		witnessNetwork: network, cheat: cheat, policy: membership.DefaultPolicy(),
		random: rand.New(rand.NewPCG(seed, 0)), files: map[content.ID]*witnessFile{},
	}
	w.shards = make([][]content.Object, w.policy.ShardCount()*w.policy.HolderCount/w.serverCount)
	holders := make([][]int, len(w.shards))
	shardDraws := make([]float64, len(w.shards))
	for shard := range holders {
		holders[shard], shardDraws[shard] = w.random.Perm(w.serverCount - 1)[:w.policy.HolderCount-1], w.random.Float64()
	}
	zipfSum := 10*math.Pow(float64(w.fileCount), 0.1) - 9.43 // The sum of rank^-0.9.
	for index := range w.fileCount * w.policy.HolderCount / w.serverCount {
		shard, rank := w.random.IntN(len(w.shards)), float64(1+w.random.IntN(w.fileCount))
		rate := w.readRate*math.Pow(rank, -0.9)/zipfSum + w.crawlRate/float64(w.fileCount)
		file := &witnessFile{
			holders: holders[shard], readChance: 1 - math.Exp(-rate/float64(w.policy.HolderCount)*(witnessWindow+2*w.slowness).Seconds()),
			isCached: rank <= cachedFileShare*float64(w.fileCount), isOutsourced: w.random.Float64() < cheat.share,
		}
		if cheat.byShard {
			file.isOutsourced = shardDraws[shard] < cheat.share
		}
		binary.BigEndian.PutUint64(file.object.ID[:], uint64(index))
		file.object.Size = 1 + int64(min(256<<10*math.Exp(1.665*w.random.NormFloat64()), 64<<20))
		w.shards[shard], w.files[file.object.ID] = append(w.shards[shard], file.object), file
	}
	return w
}

func (w *witnessWorld) isLiar(server int) bool {
	return float64(server) < w.liarShare*float64(w.serverCount)
}

type witnessDelivery struct {
	server int
	id     content.ID
}

// fetchSamples returns the deliveries that the subject causes.
func (w *witnessWorld) fetchSamples(trial *audit.WitnessTrial, cluster []content.Object) map[witnessDelivery]bool {
	deliveries := map[witnessDelivery]bool{}
	fetchFile := func(file *witnessFile) {
		deliveries[witnessDelivery{file.holders[w.random.IntN(len(file.holders))], file.object.ID}] = true
	}
	for _, index := range trial.SampleIndexes {
		file := w.files[trial.Candidates[index].ID]
		hasSilentSource := (w.cheat.usesCaches && file.isCached) || (w.cheat.usesAccomplices && slices.ContainsFunc(file.holders, w.isLiar))
		if !file.isOutsourced || hasSilentSource {
			continue
		}
		fetchFile(file)
		for range w.cheat.decoyCount {
			fetchFile(w.files[cluster[w.random.IntN(len(cluster))].ID])
		}
	}
	return deliveries
}

// answerQuery adds the readers' deliveries to deliveries as it meets them.
func (w *witnessWorld) answerQuery(trial *audit.WitnessTrial, query audit.WitnessQuery, deliveries map[witnessDelivery]bool) (answer uint64) {
	if w.isLiar(query.Server) {
		// One candidate gets the liar's whole weight. An accomplice knows the samples, and avoids them.
		index := query.CandidateIndexes[w.random.IntN(len(query.CandidateIndexes))]
		if w.cheat.share > 0 && slices.Contains(trial.SampleIndexes, index) {
			return 0
		}
		return 1 << index
	}
	for _, index := range query.CandidateIndexes {
		key := witnessDelivery{query.Server, trial.Candidates[index].ID}
		if _, isDrawn := deliveries[key]; !isDrawn {
			deliveries[key] = w.random.Float64() < w.files[key.id].readChance
		}
		if deliveries[key] {
			answer |= 1 << index
		}
	}
	return answer
}

func (w *witnessWorld) runTrial() float64 {
	var cluster []content.Object
	for first, offset := w.random.IntN(len(w.shards)), 0; offset < len(w.shards) && len(cluster) < audit.ClusterFileCount; offset++ {
		cluster = append(cluster, w.shards[(first+offset)%len(w.shards)]...)
	}
	trial := audit.NewWitnessTrial(w.random, cluster, w.policy.SampleCount/2)
	deliveries := w.fetchSamples(trial, cluster)
	var answers []uint64
	for _, query := range trial.DrawQueries(w.random, func(id content.ID) []int { return w.files[id].holders }) {
		answers = append(answers, w.answerQuery(trial, query, deliveries))
		w.byteCount += 2 * (connectionBytes + positionBytes*len(query.CandidateIndexes)) // A server answers as often as it asks.
	}
	w.trialCount++
	return trial.ComputeLikelihoodRatio(answers)
}

// outsourcingResult describes the subject's audits. detectedAt is the run's duration if most auditors never failed it.
type outsourcingResult struct {
	detectedAt, verifiedAfterDetection time.Duration
	maxFailingCount                    int
}

// runAudits audits the subject for duration, and rotates its auditors.
func (w *witnessWorld) runAudits(duration time.Duration) outsourcingResult {
	start, result := time.Unix(0, 0), outsourcingResult{detectedAt: duration}
	tests, hasFollowed := make([]audit.OutsourcingTest, w.policy.AuditorCount), make([]bool, w.policy.AuditorCount)
	for index := range tests {
		tests[index] = audit.NewOutsourcingTest(w.random, start, &w.policy)
	}
	isPassing := slices.Repeat([]bool{true}, len(tests))
	failingCount, isUnverified := 0, false
	for elapsed := w.policy.AuditInterval; elapsed < duration; elapsed += w.policy.AuditInterval {
		now, isAccused, passCount := start.Add(elapsed), failingCount > 0 || isUnverified, 0
		if elapsed%w.policy.AuditorRotationInterval == 0 {
			index := int(elapsed/w.policy.AuditorRotationInterval) % len(tests)
			tests[index], hasFollowed[index], isPassing[index] = audit.NewOutsourcingTest(w.random, now, &w.policy), false, false
		}
		failingCount = 0
		for index := range tests {
			test := &tests[index]
			if isAccused && !hasFollowed[index] {
				hasFollowed[index] = true
				test.StartInvestigation()
			}
			if test.IsTrialDue(now) {
				test.RecordTrial(w.runTrial(), now, &w.policy)
			}
			isPassing[index] = !test.IsFailed() && (isPassing[index] || !isUnverified || !test.IsInvestigating())
			if test.IsFailed() {
				failingCount++
			} else if isPassing[index] {
				passCount++
			}
		}
		isUnverified = 2*passCount <= len(tests)
		result.maxFailingCount = max(result.maxFailingCount, failingCount)
		if isUnverified {
			result.detectedAt = min(result.detectedAt, elapsed)
		} else if result.detectedAt < elapsed {
			result.verifiedAfterDetection += w.policy.AuditInterval
		}
	}
	return result
}
