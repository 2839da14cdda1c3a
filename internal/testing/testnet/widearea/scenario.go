package widearea

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history/recorder"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// The events that a run can add to its load.
const (
	// eventCrowd adds reads of one new file, at a quarter of the capacity of all links.
	eventCrowd = "crowd"
	// eventBurst multiplies the rate of reads.
	eventBurst = "burst"
	// eventLoseFastest pauses the fastest tenth of the servers.
	eventLoseFastest = "lose-fastest"
	// eventLoseRegion pauses the servers of one region.
	eventLoseRegion = "lose-region"
	// eventKillAll kills every server.
	eventKillAll = "kill-all"
	// eventUpgrade restarts one server after another with other programs.
	eventUpgrade = "upgrade"
	// eventWipeFounder restarts the first server with an empty data directory.
	eventWipeFounder = "wipe-founder"
)

// EventNames lists the values of [Scenario.Event].
var EventNames = []string{eventCrowd, eventBurst, eventLoseFastest, eventLoseRegion, eventKillAll, eventUpgrade, eventWipeFounder}

const (
	readsPerServerSecond = 100.0 / 3
	readTimeout          = 30 * time.Second
	maxRateMultiple      = 20
	maxDuration          = time.Hour
	maxCrowdFileBytes    = 4 << 30
)

// Scenario describes one run. It is equal on every machine.
type Scenario struct {
	// Seed determines the popularity of the files, the trace and the faults.
	Seed     uint64
	Duration time.Duration
	// RateMultiple scales the reference rate of 33 reads a second for each server.
	RateMultiple float64
	// ZipfExponent is 0 for uniform popularity.
	ZipfExponent float64
	// OneShotFraction and PlainFraction of the reads are by those readers, and the rest by warm ones.
	OneShotFraction, PlainFraction float64
	// MissFraction of the reads name a path that does not exist.
	MissFraction float64
	// RangeBytes, if not 0, makes each read a random range of that length in a file above 4 MiB.
	RangeBytes int64

	OfflineFraction, CheatFraction float64
	// CheatKinds are taken in turn by the cheats. SybilKind is that of every Sybil, and may be empty.
	CheatKinds     []string
	SybilKind      string
	SavesPerSecond float64

	// Event is one of [EventNames], or empty. It lasts from EventStart for EventDuration or, if that is 0, to the end.
	Event                     string
	EventStart, EventDuration time.Duration
	CrowdFileBytes            int64
	BurstMultiple             float64
	LostRegion                string
	UpgradeDirectory          string

	// IsPeer replays the trace against nginx mirrors behind a redirector, without cheats or saves.
	IsPeer bool
	// IsRecorded runs the recorder and the checker beside the load.
	IsRecorded bool
	// RecordedFileCount files are saved by the recorder before the load, and all read again after it.
	RecordedFileCount int
	// Only the first of every ReaderStride reader machines of a region reads.
	ReaderStride int
	// IsReadersOnly leaves the servers' machines out of the run, so that they can lose power during it.
	IsReadersOnly bool
	// SettleTimeout bounds the wait, before the run, until every honest server is verified.
	SettleTimeout time.Duration
}

// DefaultScenario returns the reference run. Its cheats leave no evidence, so they stay active, and
// the mesh keeps all its members for the next run.
func DefaultScenario() Scenario {
	return Scenario{
		Duration: 2 * time.Minute, RateMultiple: 1, ZipfExponent: 0.9, OneShotFraction: 0.02, PlainFraction: 0.02,
		OfflineFraction: 0.1, CheatFraction: 0.05, SybilKind: "withhold-gossip", SavesPerSecond: 2,
		CheatKinds: []string{"wrong-bytes-selective", "trickled-bytes-readers", "wrong-bytes-readers", "drop-files-silent", "truncated-bytes-readers"},
		EventStart: 45 * time.Second, CrowdFileBytes: 64 << 20, BurstMultiple: 3, LostRegion: "asia",
		RecordedFileCount: 64, ReaderStride: 1, SettleTimeout: 2 * time.Minute,
	}
}

// Validate checks that every parameter is in its range.
func (s Scenario) Validate() error {
	for _, parameter := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"duration, in seconds,", s.Duration.Seconds(), 1, maxDuration.Seconds()},
		{"rate", s.RateMultiple, 0.001, maxRateMultiple},
		{"zipf", s.ZipfExponent, 0, 3},
		{"one-shot", s.OneShotFraction, 0, 1},
		{"plain", s.PlainFraction, 0, 1},
		{"one-shot plus plain", s.OneShotFraction + s.PlainFraction, 0, 1},
		{"misses", s.MissFraction, 0, 1},
		{"range-bytes", float64(s.RangeBytes), 0, mediumFileBytes},
		{"offline", s.OfflineFraction, 0, 0.3},
		{"cheating", s.CheatFraction, 0, 0.3},
		{"record-files", float64(s.RecordedFileCount), 1, recorder.MaxFileCount},
		{"reader-stride", float64(s.ReaderStride), 1, maxRateMultiple},
		{"saves", s.SavesPerSecond, 0, 100},
		{"event-duration, in seconds,", s.EventDuration.Seconds(), 0, s.Duration.Seconds()},
		{"crowd-bytes", float64(s.CrowdFileBytes), meanFileBytes, maxCrowdFileBytes},
		{"burst-multiple", s.BurstMultiple, 1, maxRateMultiple},
	} {
		if !(parameter.value >= parameter.minimum && parameter.value <= parameter.maximum) {
			return fmt.Errorf("%s is %v and must be from %v to %v", parameter.name, parameter.value, parameter.minimum, parameter.maximum)
		}
	}
	switch {
	case s.CheatFraction > 0 && len(s.CheatKinds) == 0:
		return fmt.Errorf("cheating=%v needs at least one of cheat-kinds", s.CheatFraction)
	case s.IsReadersOnly && (s.OfflineFraction+s.CheatFraction > 0 || s.Event != "" || s.IsPeer):
		return errors.New("readers-only needs offline=0 and cheating=0, and excludes event and peer")
	case s.Event == "":
		return nil
	case !slices.Contains(EventNames, s.Event):
		return fmt.Errorf("event=%q must be one of %v", s.Event, EventNames)
	case s.EventStart < 0 || s.EventStart >= s.Duration:
		return fmt.Errorf("event-start=%v must be from 0 to below duration=%v", s.EventStart, s.Duration)
	case s.IsPeer && s.Event != eventCrowd && s.Event != eventBurst:
		return fmt.Errorf("event=%q does not apply to the peer, whose mirrors never fail during a run", s.Event)
	case s.Event == eventLoseRegion && !slices.Contains(testnet.RegionNames[:], s.LostRegion):
		return fmt.Errorf("lost-region=%q must be one of %v", s.LostRegion, testnet.RegionNames)
	case s.Event == eventUpgrade && s.UpgradeDirectory == "":
		return fmt.Errorf("event=%q needs upgrade-bin", s.Event)
	}
	return nil
}

func (s Scenario) getEventEnd() time.Duration {
	if s.EventDuration == 0 {
		return s.Duration
	}
	return min(s.Duration, s.EventStart+s.EventDuration)
}

// newRandom returns the generator of one purpose, which is independent of the others.
func (s Scenario) newRandom(purpose ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, s.Seed, purpose))))
}
