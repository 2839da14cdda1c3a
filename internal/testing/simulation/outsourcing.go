package simulation

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/delivery"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	// subjectResponseTime is the time from a challenge to its response, with a fetch.
	subjectResponseTime = 250 * time.Millisecond
	// maxWitnessLatency bounds the travel time of a testimony, by which its deliveries seem later.
	maxWitnessLatency = 150 * time.Millisecond
	// meanOutage is that of the soak's churn.
	meanOutage = 150 * time.Second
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
	// surplusHolderCount further servers hold each shard, as after the repairs of a partition.
	surplusHolderCount int
	// offlineShare of the servers are offline at any time, each for meanOutage.
	offlineShare float64
	// During the first partitionDuration, the subject reaches only reachableShare of the servers.
	partitionDuration time.Duration
	reachableShare    float64
}

// outsourcer is the subject's strategy. The zero value is honest.
type outsourcer struct {
	// share of its files, or of its shards if byShard, are not stored.
	share   float64
	byShard bool
	// It fetches whole files. With these it prefers sources that do not testify.
	usesCaches, usesAccomplices bool
	keepsFetchedFiles           bool
	// isFalselyAccused means that a lying auditor always fails it.
	isFalselyAccused bool
}

type witnessFile struct {
	id    content.ID
	shard uint32
	// readRate is the rate at which each holder delivers the file to readers.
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

	elapsed   time.Duration
	byteCount int
}

func newWitnessWorld(seed uint64, network witnessNetwork, cheat outsourcer) *witnessWorld {
	w := &witnessWorld{witnessNetwork: network, cheat: cheat, policy: membership.DefaultPolicy(), random: rand.New(rand.NewPCG(seed, 0))}
	w.files = make([][]*witnessFile, w.policy.ShardCount()*w.policy.HolderCount/w.serverCount)
	w.filesByID = map[content.ID]*witnessFile{}
	for range w.files {
		w.holders = append(w.holders, w.random.Perm(w.serverCount - 1)[:w.policy.HolderCount-1+w.surplusHolderCount])
	}
	zipfSum := 10*math.Pow(float64(w.fileCount), 0.1) - 9.43 // The sum of rank^-0.9.
	for index := range w.fileCount * w.policy.HolderCount / w.serverCount {
		shard, rank := w.random.IntN(len(w.files)), float64(1+w.random.IntN(w.fileCount))
		rate := w.readRate*math.Pow(rank, -0.9)/zipfSum + w.crawlRate/float64(w.fileCount)
		file := &witnessFile{
			shard: uint32(shard), readRate: rate / float64(w.policy.HolderCount+w.surplusHolderCount),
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

func (w *witnessWorld) isPartitioned() bool { return w.elapsed < w.partitionDuration }

// isReachable reports whether server is online and on the subject's side.
func (w *witnessWorld) isReachable(server int) bool {
	_, side := math.Modf(float64(server) * math.Phi)
	_, phase := math.Modf(float64(server)*math.Sqrt2 + w.offlineShare*float64(w.elapsed)/float64(meanOutage))
	return phase >= w.offlineShare && (!w.isPartitioned() || side < w.reachableShare)
}

// drawSource returns the one of holders from which the subject fetches file, or -1.
func (w *witnessWorld) drawSource(file *witnessFile, holders []int) int {
	hasSilentSource := (w.cheat.usesCaches && file.isCached) || (w.cheat.usesAccomplices && slices.ContainsFunc(holders, w.isLiar))
	if !file.isOutsourced || hasSilentSource {
		return -1
	}
	file.isOutsourced = !w.cheat.keepsFetchedFiles
	return holders[w.random.IntN(len(holders))]
}

// testify returns the offsets that witness reports for file, which was challenged at sentAt.
func (w *witnessWorld) testify(witness, source int, file *witnessFile, sentAt, period time.Duration) (offsets []time.Duration) {
	if w.isLiar(witness) && w.cheat.share > 0 {
		return []time.Duration{(sentAt + period/2) % period}
	}
	if w.isLiar(witness) {
		return []time.Duration{w.drawDuration(period)}
	}
	// The log keeps the first delivery of each bucket. The first bucket starts before the trial.
	bucket := audit.ComputeTrialPeriod(&w.policy) / delivery.BucketCount
	logStart := -w.drawDuration(bucket)
	for offset := logStart; offset < period && len(offsets) < 1000; offsets = append(offsets, offset) {
		offset += time.Duration(min(w.random.ExpFloat64()/file.readRate, 1000) * float64(time.Second))
	}
	if witness == source {
		offsets = append(offsets, sentAt+w.drawDuration(subjectResponseTime+w.slowness))
	}
	slices.Sort(offsets)
	offsets = slices.CompactFunc(offsets, func(a, b time.Duration) bool { return (a-logStart)/bucket == (b-logStart)/bucket })
	offsets = slices.DeleteFunc(offsets, func(offset time.Duration) bool { return offset < 0 || offset >= period })
	latency := w.drawDuration(maxWitnessLatency)
	for index := range offsets {
		offsets[index] += latency
	}
	return offsets[:min(len(offsets), delivery.MaxAgeCount)]
}

// drawSamples returns the files and the challenges of a trial, with the same indexes, and its witnesses.
func (w *witnessWorld) drawSamples(plan audit.TrialPlan) (files []*witnessFile, challenges []audit.TrialChallenge, witnesses []int) {
	var shards []audit.TrialShard
	suspect := w.filesByID[plan.Suspect]
	for shard, holders := range w.holders {
		if w.offlineShare > 0 || w.isPartitioned() {
			holders = slices.DeleteFunc(slices.Clone(holders), func(server int) bool { return !w.isReachable(server) })
		}
		if len(holders) == 0 || len(w.files[shard]) == 0 {
			continue
		}
		hasSuspect := suspect != nil && suspect.shard == uint32(shard)
		shards = append(shards, audit.TrialShard{Shard: uint32(shard), FileCount: len(w.files[shard]), Holders: holders, HasSuspect: hasSuspect})
		if hasSuspect {
			files = slices.Repeat([]*witnessFile{suspect}, audit.SuspectSampleCount)
			challenges = slices.Repeat([]audit.TrialChallenge{{Holders: holders, IsSuspect: true}}, audit.SuspectSampleCount)
		}
	}
	witnesses = plan.DrawWitnesses(w.random, shards)
	for index := 0; len(files) < plan.CountSamples(); index++ {
		for _, fileIndex := range w.random.Perm(shards[index].FileCount) {
			if file := w.files[shards[index].Shard][fileIndex]; file != suspect && len(files) < plan.CountSamples() {
				files, challenges = append(files, file), append(challenges, audit.TrialChallenge{Holders: shards[index].Holders})
			}
		}
	}
	return files, challenges, witnesses
}

func (w *witnessWorld) runTrial(plan audit.TrialPlan) audit.TrialResult {
	files, challenges, witnesses := w.drawSamples(plan)
	trial, testimonies := audit.NewWitnessTrial(w.random, challenges, plan.Period), map[int]audit.Testimony{}
	for _, witness := range witnesses {
		testimonies[witness] = audit.Testimony{}
	}
	for index, sent := range trial.Challenges {
		source := w.drawSource(files[index], sent.Holders)
		for _, holder := range sent.Holders {
			if testimony := testimonies[holder]; testimony != nil {
				testimony[index] = w.testify(holder, source, files[index], sent.Offset, plan.Period)
			}
		}
	}
	// A server is auditor, subject and witness equally often, so it sends or receives each byte twice.
	w.byteCount += 2 * (connectionBytes*len(witnesses) + (challengeBytes+proofBytes)*len(challenges))
	ratio, suspectIndex := trial.Score(testimonies)
	result := audit.TrialResult{Plan: plan, LikelihoodRatio: ratio, IsLate: subjectResponseTime+w.slowness > trial.ComputeMaxDelay()}
	if suspectIndex >= 0 {
		result.Suspect = files[suspectIndex].id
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
