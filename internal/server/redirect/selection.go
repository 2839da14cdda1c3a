package redirect

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	bytesPerMegabit = 125_000
	// defaultLinkMbit is assumed of a server without a certified link.
	defaultLinkMbit = 100
	// A mirror is saturated if less than 1/saturationDivisor of its link is free.
	saturationDivisor = 16
	// maxSpreadBytes is a quarter of a default cache. A larger file would be fetched again for each reader.
	maxSpreadBytes = 64 << 20
	// maxDemandBytes keeps a few reads of a large file from filling many caches.
	maxDemandBytes = 8 << 20
)

var errNoMirror = publicerror.Errorf("no verified mirror is reachable")

// selection draws one of the mirrors that it is offered, in proportion to their free rates.
type selection struct {
	objectSize    int64
	view          *view
	now           time.Time
	requiresHTTPS bool
	minEpoch      uint64
	// acceptsSaturated is set once no mirror has spare capacity.
	acceptsSaturated bool
	// candidates has one mirror of each operator, so that more servers attract no more readers.
	candidates []candidate
}

type candidate struct {
	mirror   *schedule.Mirror
	freeRate int64
}

// SelectMirror implements gateway.MirrorSelector.
func (s *Selector) SelectMirror(object content.Object, addedEpoch uint64, reader netip.Addr, requiresHTTPS bool) (string, error) {
	now := time.Now()
	current, err := s.loadView(now)
	if err != nil {
		return "", err
	}
	region := s.config.Regions.findRegion(reader)
	if region == "" {
		region = s.findOwnRegion(current, now)
	}
	choice := selection{objectSize: object.Size, view: current, now: now, minEpoch: addedEpoch, requiresHTTPS: requiresHTTPS || current.requiresHTTPS}
	copyCount := s.countCopies(now, object, region)
	mirror := choice.selectMirror(object.ID, region, copyCount)
	if mirror == nil { // The file may be newer than every health check.
		choice.minEpoch, choice.acceptsSaturated = 0, false
		mirror = choice.selectMirror(object.ID, region, copyCount)
	}
	if mirror == nil {
		return "", fmt.Errorf("%w: requiresHTTPS=%t", errNoMirror, choice.requiresHTTPS)
	}
	s.redirects.WithLabelValues(region, mirror.Region).Inc()
	return mirror.URL, nil
}

// countCopies records a read, and returns the number of the region's caches that should share object.
func (s *Selector) countCopies(now time.Time, object content.Object, region string) int {
	if object.Size > maxSpreadBytes {
		return 0
	}
	return s.demand.RecordRead(now, schedule.PieceRead{Object: object.ID, ByteCount: min(object.Size, maxDemandBytes), Region: region}, 0)
}

// selectMirror returns nil if no mirror is usable.
func (s *selection) selectMirror(id content.ID, region string, copyCount int) *schedule.Mirror {
	holders := s.view.findHolders(id)
	for index := range holders {
		if holders[index].Region == region {
			s.offerMirror(&holders[index])
		}
	}
	if len(s.candidates) == 0 {
		copyCount = max(copyCount, 1)
	}
	s.offerCaches(id, region, copyCount)
	s.offerFallback(holders)
	s.offerFallback(s.view.mirrors)
	s.acceptsSaturated = true
	s.offerFallback(holders)
	s.offerFallback(s.view.mirrors)
	return s.drawMirror()
}

// offerCaches offers the first copyCount usable caches, in the order in which verifying readers fill them.
func (s *selection) offerCaches(id content.ID, region string, copyCount int) {
	if copyCount == 0 {
		return
	}
	for cache := range schedule.RankCaches(s.view.caches[region], id, 0) {
		if s.offerMirror(cache) {
			copyCount--
		}
		if copyCount == 0 {
			return
		}
	}
}

// offerFallback offers mirrors if there is no candidate yet.
func (s *selection) offerFallback(mirrors []schedule.Mirror) {
	if len(s.candidates) > 0 {
		return
	}
	for index := range mirrors {
		s.offerMirror(&mirrors[index])
	}
}

// offerMirror reports whether mirror is usable.
func (s *selection) offerMirror(mirror *schedule.Mirror) bool {
	health := s.view.monitors[mirror.URL].loadHealth(s.now)
	if health == nil || (s.requiresHTTPS && !httpwire.IsHTTPS(mirror.URL)) || (health.epoch != nil && *health.epoch < s.minEpoch) {
		return false
	}
	linkRate := int64(cmp.Or(mirror.LinkMbit, defaultLinkMbit)) * bytesPerMegabit
	offered := candidate{mirror: mirror, freeRate: min(cmp.Or(health.load.FreeBytesPerSecond, linkRate/2), linkRate)}
	isCapped := health.remainingBytes != nil && *health.remainingBytes < s.objectSize
	if (isCapped || offered.freeRate < linkRate/saturationDivisor) && !s.acceptsSaturated {
		return false
	}
	index := slices.IndexFunc(s.candidates, func(other candidate) bool { return other.mirror.Operator == mirror.Operator })
	if index < 0 {
		s.candidates = append(s.candidates, offered)
	} else if offered.freeRate > s.candidates[index].freeRate {
		s.candidates[index] = offered
	}
	return true
}

func (s *selection) drawMirror() (drawn *schedule.Mirror) {
	var totalRate int64
	for _, next := range s.candidates {
		totalRate += next.freeRate
		if rand.Int64N(totalRate) < next.freeRate {
			drawn = next.mirror
		}
	}
	return drawn
}

// ownRegion is the region of the mirror that answers this host soonest.
type ownRegion struct {
	name      string
	roundTrip time.Duration
	expiresAt time.Time
}

func (s *Selector) findOwnRegion(current *view, now time.Time) string {
	if known := s.ownRegion.Load(); known != nil && now.Before(known.expiresAt) {
		return known.name
	}
	var nearest ownRegion
	for _, mirror := range current.mirrors {
		health := current.monitors[mirror.URL].loadHealth(now)
		if health != nil && (nearest.roundTrip == 0 || health.roundTrip < nearest.roundTrip) {
			nearest = ownRegion{name: mirror.Region, roundTrip: health.roundTrip, expiresAt: health.expiresAt}
		}
	}
	s.ownRegion.Store(&nearest)
	return nearest.name
}
