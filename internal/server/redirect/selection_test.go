package redirect

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const testAddedEpoch = 7

// newTestSelector has the holders 0 and 1 and the caches 2 and 3 in eu, the holder 4 in us, and the cache 5 in asia.
func newTestSelector(region string) (*Selector, *view) {
	current := &view{monitors: map[string]*monitor{}, expiresAt: time.Now().Add(time.Hour)}
	for index, region := range []string{"eu", "eu", "eu", "eu", "us", "asia"} {
		mirror := schedule.Mirror{
			ID: signing.GenerateKey().Public(), Operator: index, URL: fmt.Sprintf("https://%d.invalid", index), Verified: true, Region: region, LinkMbit: 500,
		}
		if index == 0 {
			mirror.URL = "http://0.invalid"
		}
		current.mirrors = append(current.mirrors, mirror)
		current.monitors[mirror.URL] = new(monitor)
		current.monitors[mirror.URL].health.Store(&health{roundTrip: time.Second, expiresAt: current.expiresAt})
	}
	current.caches = schedule.SelectCaches(current.mirrors)
	current.findHolders = func(content.ID) []schedule.Mirror { return slices.Concat(current.mirrors[:2], current.mirrors[4:5]) }
	selector := New(Config{Regions: &RegionMap{defaultRegion: region}, Metrics: prometheus.NewRegistry()})
	selector.view.Store(current)
	return selector, current
}

func (v *view) getHealth(index int) *health { return v.monitors[v.mirrors[index].URL].health.Load() }

func (v *view) expireHealth(indexes ...int) {
	for _, index := range indexes {
		v.getHealth(index).expiresAt = time.Time{}
	}
}

func (v *view) saturateLinks(indexes ...int) {
	for _, index := range indexes {
		v.getHealth(index).load.FreeBytesPerSecond = 1
	}
}

// countSelections returns how often each index was selected in 2,000 reads.
func countSelections(selector *Selector, sizeBytes int64) (map[int]int, error) {
	counts := map[int]int{}
	for range 2000 {
		url, err := selector.SelectMirror(content.Object{Size: sizeBytes}, testAddedEpoch, netip.Addr{}, false)
		if err != nil {
			return nil, err
		}
		counts[slices.IndexFunc(selector.view.Load().mirrors, func(mirror schedule.Mirror) bool { return mirror.URL == url })]++
	}
	return counts, nil
}

func TestSelectionPrefersNearMirrorsWithSpareCapacity(t *testing.T) {
	for name, test := range map[string]struct {
		region        string
		change        func(*view)
		expected      []int
		expectedError error
	}{
		"the region's holders":       {"eu", func(*view) {}, []int{0, 1}, nil},
		"a cache without a holder":   {"asia", func(*view) {}, []int{5}, nil},
		"a region without servers":   {"oc", func(*view) {}, []int{0, 1, 4}, nil},
		"the host's nearest region":  {"", func(v *view) { v.getHealth(4).roundTrip /= 2 }, []int{4}, nil},
		"an HTTPS address":           {"eu", func(v *view) { v.requiresHTTPS = true }, []int{1}, nil},
		"one server of an operator":  {"eu", func(v *view) { v.mirrors[1].Operator = 0 }, []int{0}, nil},
		"a silent holder":            {"eu", func(v *view) { v.expireHealth(1) }, []int{0}, nil},
		"a saturated holder":         {"eu", func(v *view) { v.saturateLinks(0) }, []int{1}, nil},
		"a saturated region":         {"eu", func(v *view) { v.saturateLinks(0, 1, 2, 3) }, []int{4}, nil},
		"a saturated mesh":           {"eu", func(v *view) { v.saturateLinks(0, 1, 2, 3, 4, 5) }, []int{0, 1, 4}, nil},
		"a silent mesh":              {"eu", func(v *view) { v.expireHealth(0, 1, 2, 3, 4, 5) }, nil, errNoMirror},
		"states that cannot refresh": {"eu", func(v *view) { v.expiresAt = time.Time{} }, nil, errNoView},
	} {
		selector, current := newTestSelector(test.region)
		test.change(current)
		counts, err := countSelections(selector, maxSpreadBytes+1)
		if actual := slices.Sorted(maps.Keys(counts)); !slices.Equal(actual, test.expected) || !errors.Is(err, test.expectedError) {
			t.Errorf("%s: selected %v, %v; expected %v, %v", name, actual, err, test.expected, test.expectedError)
		}
	}
}

func TestPopularFileSpreadsByFreeRateUpToTheCertifiedLink(t *testing.T) {
	selector, current := newTestSelector("eu")
	current.getHealth(0).load.FreeBytesPerSecond = 1 << 60
	counts, err := countSelections(selector, 1<<20)
	// The whole link of mirror 0 against half of three others is a share of 800, with a deviation of 22.
	if err != nil || len(counts) != 4 || counts[0] < 650 || counts[0] > 950 {
		t.Errorf("counts = %v, %v; expected 4 mirrors, and about 800 reads of mirror 0", counts, err)
	}
}

func TestMirrorGetsNoFileAboveItsMonthlyRemainder(t *testing.T) {
	selector, current := newTestSelector("eu")
	current.getHealth(0).remainingBytes = new(int64(4 << 20))
	for size, isExpected := range map[int64]bool{1 << 20: true, 8 << 20: false} {
		if counts, err := countSelections(selector, size); err != nil || (counts[0] > 0) != isExpected {
			t.Errorf("size=%d: counts = %v, %v; expected reads of mirror 0: %v", size, counts, err, isExpected)
		}
	}
}

func TestMirrorThatLacksTheEpochOfAFileIsTheLastResort(t *testing.T) {
	selector, current := newTestSelector("eu")
	current.getHealth(0).epoch, current.getHealth(1).epoch = new(uint64(testAddedEpoch-1)), new(uint64(testAddedEpoch))
	if counts, err := countSelections(selector, 1); err != nil || counts[0] != 0 || counts[1] == 0 {
		t.Errorf("counts=%v error=%v, expected mirror 1 and not mirror 0", counts, err)
	}
	for index := range current.mirrors {
		current.getHealth(index).epoch = new(uint64(testAddedEpoch - 1))
	}
	if _, err := countSelections(selector, 1); err != nil {
		t.Errorf("a file that is newer than every check: %v", err)
	}
}

func TestTLSListenerCountsOnlyHTTPSMirrorsAsUsable(t *testing.T) {
	selector, current := newTestSelector("eu")
	selector.config.RequiresHTTPS = true
	current.expireHealth(1, 2, 3, 4, 5)
	if count := selector.countUsableMirrors(); count != 0 {
		t.Errorf("count=%d with only an HTTP mirror, expected 0", count)
	}
}
