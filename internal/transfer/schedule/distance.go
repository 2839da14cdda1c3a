package schedule

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// unknownRoundTrip is assumed of a region that has not been measured. It is low, so that a reader
	// whose known regions are all distant tries another.
	unknownRoundTrip = 60 * time.Millisecond
	// maxPlausibleRoundTrip replaces it in timeouts.
	maxPlausibleRoundTrip = 300 * time.Millisecond
	// regionSampleCount servers determine a region's round trip. It is their median, so that a server
	// with a false region does not move it.
	regionSampleCount = 5
	// A region with fewer than minRegionSampleCount is probed, since one delayed response may be its median.
	minRegionSampleCount = 3
	// regionProbeInterval separates those probes.
	regionProbeInterval = time.Minute
	maxRegionCount      = 256
	// minLatenessMargin is the least time by which a response may exceed its round trip.
	minLatenessMargin = 4 * time.Millisecond
)

// region is the prior for the round trip of its servers. The one without a name holds the rest.
type region struct {
	name    string
	samples []*server
	// roundTrip is 0 if nothing is known. Without samples it is from a handshake, a probe or a report.
	roundTrip time.Duration
	// lowerBound is set if the region lost the race of the first contact.
	lowerBound time.Duration
	probedAt   time.Time
	// excusedDelay is the longest of its servers.
	excusedDelay recentDelay
}

// distanceTable holds the round trips to regions.
type distanceTable struct {
	regions []*region
	// deviation is a moving average of the time by which responses exceed their round trip.
	deviation time.Duration
	// initialExcess is that of the first lookup in a region, until a later response has a smaller one.
	initialExcess time.Duration
	// hasContact means that some server has completed a handshake or responded.
	hasContact bool
}

func (t *distanceTable) findRegion(name string) *region {
	for _, known := range t.regions {
		if known.name == name {
			return known
		}
	}
	if name != "" && len(t.regions) >= maxRegionCount {
		t.evictRegion()
	}
	created := &region{name: name}
	t.regions = append(t.regions, created)
	return created
}

// evictRegion removes the oldest named region, if possible one without samples, so that false names cannot
// keep true ones out. The evicted region loses its name, so the next hint about one of its servers moves that server.
func (t *distanceTable) evictRegion() {
	index := slices.IndexFunc(t.regions, func(known *region) bool { return known.name != "" && len(known.samples) == 0 })
	if index < 0 {
		index = slices.IndexFunc(t.regions, func(known *region) bool { return known.name != "" })
	}
	t.regions[index].name = ""
	t.regions = slices.Delete(t.regions, index, index+1)
}

func (t *distanceTable) moveServer(moved *server, name string) {
	moved.region.samples = slices.DeleteFunc(moved.region.samples, func(other *server) bool { return other == moved })
	if moved.roundTrip > 0 && len(moved.region.samples) == 0 && moved.region.name != "" {
		moved.region.roundTrip = 0 // No server may be in that region, and then no request would correct it.
	}
	moved.region = t.findRegion(name)
	if moved.roundTrip > 0 {
		moved.region.addSample(moved)
	}
}

func (r *region) addSample(measured *server) {
	if !slices.Contains(r.samples, measured) {
		r.samples = append(r.samples[max(0, len(r.samples)+1-regionSampleCount):], measured)
	}
	roundTrips := make([]time.Duration, 0, regionSampleCount)
	for _, sample := range r.samples {
		roundTrips = append(roundTrips, sample.roundTrip)
	}
	slices.Sort(roundTrips)
	r.roundTrip = roundTrips[(len(roundTrips)-1)/2]
}

// recordFirstLookup precedes recordLatency for a lookup whose server has no round trip yet. A server may hold an answer
// for its certificate. That delay belongs in the timeouts, and not in the distance, which a handshake or the region supplies.
func (t *distanceTable) recordFirstLookup(now time.Time, lookup *Attempt) {
	source := lookup.server
	source.roundTrip = source.region.roundTrip
	if lookup.hasNewConnection {
		source.roundTrip = max(lookup.sentAt.Sub(lookup.startedAt)/source.countSetupRoundTrips(), time.Microsecond)
	}
	if len(source.region.samples) == 0 && source.roundTrip > 0 {
		t.initialExcess = max(t.initialExcess, now.Sub(lookup.sentAt)-source.roundTrip)
	}
}

// recordLatency takes the time from a request on an open connection to its header. Requests that
// were late together count once, so that the answers of a server that was paused do not postpone every hedge.
func (t *distanceTable) recordLatency(source *server, sentAt, now time.Time, shared *sharedDelay) {
	latency := max(now.Sub(sentAt), time.Microsecond)
	if shared.hidesDistance(now) && latency > source.predictRoundTrip() && source.region.roundTrip > 0 {
		return
	}
	if source.roundTrip == 0 && len(source.region.samples) >= minRegionSampleCount {
		// A reader in a large mesh meets most servers once, so one delay of its own would otherwise become that server's distance, and three its region's.
		source.roundTrip = source.region.roundTrip
	}
	t.initialExcess = min(t.initialExcess, latency-source.roundTrip)
	if expected := source.roundTrip; expected > 0 {
		excess := max(latency-expected, 0)
		if limit := 4*t.deviation + expected + minLatenessMargin; excess > limit {
			if sentAt.Before(source.lateAt) {
				return
			}
			excess, source.lateAt = limit, now
		}
		t.deviation += (excess - t.deviation) / 16
		latency = min(latency, expected+excess/16)
	}
	source.roundTrip, t.hasContact = latency, true
	source.region.addSample(source)
}

func (s *server) predictRoundTrip() time.Duration {
	return cmp.Or(s.roundTrip, s.region.roundTrip, s.region.lowerBound+unknownRoundTrip)
}

// computeResponseTimeout returns the time after which a request to target without a header is late.
func (s *Scheduler) computeResponseTimeout(target *server, needsConnection bool) time.Duration {
	if s.config.HedgeDelay != 0 {
		return s.config.HedgeDelay
	}
	roundTrip := cmp.Or(target.roundTrip, target.region.roundTrip, max(maxPlausibleRoundTrip, target.region.lowerBound))
	timeout := roundTrip + max(minLatenessMargin, min(roundTrip, 20*time.Millisecond), roundTrip/4) + max(4*s.distances.deviation, s.distances.initialExcess)
	if needsConnection {
		timeout += target.countSetupRoundTrips() * roundTrip
	}
	return timeout + s.link.predictQueueDelay()
}

// Region returns the nearest known region, or "" if there is none.
func (s *Scheduler) Region() string {
	var nearest region
	for _, known := range s.distances.regions {
		if known.name != "" && known.roundTrip > 0 && (nearest.name == "" || known.roundTrip < nearest.roundTrip) {
			nearest = *known
		}
	}
	return nearest.name
}

// Distances returns the round trip to each known region.
func (s *Scheduler) Distances() (distances []protocol.Distance) {
	for _, known := range s.distances.regions {
		if known.name != "" && known.roundTrip > 0 {
			distances = append(distances, protocol.Distance{Region: known.name, RoundTrip: known.roundTrip})
		}
	}
	return distances
}

// AssumeDistances takes the distances of a server in the region origin, for the regions of which nothing is known.
func (s *Scheduler) AssumeDistances(origin string, distances []protocol.Distance) {
	// A reported region must not become the nearest, since it may not exist.
	nearest := max(s.distances.findRegion(origin).roundTrip, s.distances.findRegion(s.Region()).roundTrip)
	if nearest == 0 {
		return
	}
	for _, distance := range distances[:min(len(distances), maxRegionCount)] {
		if known := s.distances.findRegion(distance.Region); known.name != "" && known.roundTrip == 0 {
			known.roundTrip = max(min(distance.RoundTrip, 2*maxPlausibleRoundTrip), 2*nearest)
		}
	}
}

// AssumeRoundTrip sets the round trip of a region until one of its servers has been measured.
func (s *Scheduler) AssumeRoundTrip(name string, roundTrip time.Duration) {
	if known := s.distances.findRegion(name); len(known.samples) == 0 && roundTrip > 0 {
		known.roundTrip = roundTrip
	}
}

// ListRegionProbes returns a probe of some of caches, a result of [SelectCaches], in each region whose
// round trip few requests have measured. A read that must leave its region then knows the next nearest.
func (s *Scheduler) ListRegionProbes(now time.Time, caches map[string][]Mirror) (probes []Probe) {
	for _, name := range slices.Sorted(maps.Keys(caches)) {
		known := s.distances.findRegion(name)
		if known.name == "" || len(known.samples) >= minRegionSampleCount || now.Sub(known.probedAt) < regionProbeInterval {
			continue
		}
		known.probedAt = now
		for _, index := range s.config.Random.Perm(len(caches[name]))[:min(raceWidth, len(caches[name]))] {
			probes = s.appendProbe(probes, now, s.findServer(&caches[name][index]), false)
		}
	}
	return probes
}
