package dashboard

import (
	"fmt"
	"math"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/events"
)

// A plot is plotHeight SVG units high, and minPartHeight shows even the shortest outage.
const plotHeight, minPartHeight = 100, 6

// availability has the plots of one mirror, by hour and by day.
type availability []availabilityPlot

type availabilityPlot struct {
	Title, Summary, Start string
	Bars                  []availabilityBar
}

// availabilityBar is verified from VerifiedY to the bottom, unverified from UnverifiedY to VerifiedY, and unknown above.
type availabilityBar struct {
	Label                  string
	VerifiedY, UnverifiedY int
}

func describeAvailability(observed, verified time.Duration) string {
	if observed == 0 {
		return "unknown"
	}
	percent := math.Floor(10_000*verified.Seconds()/observed.Seconds()) / 100 // An outage never rounds to 100%.
	return fmt.Sprintf("verified for %.2f%% of the %v observed", percent, observed.Round(time.Second))
}

func measureAvailability(timeline history.Timeline, now time.Time) availability {
	return availability{
		plotAvailability(timeline, now, "Last 24 hours", time.Hour, 24), plotAvailability(timeline, now, fmt.Sprintf("Last %d days", events.ViewDays), 24*time.Hour, events.ViewDays),
	}
}

func plotAvailability(timeline history.Timeline, now time.Time, title string, step time.Duration, barCount int) availabilityPlot {
	first := now.Truncate(step).Add(-time.Duration(barCount-1) * step)
	plot := availabilityPlot{Title: title, Summary: describeAvailability(timeline.Measure(first, now)), Start: formatTime(first)}
	for start := first; len(plot.Bars) < barCount; start = start.Add(step) {
		duration := max(min(step, now.Sub(start)), time.Millisecond)
		observed, verified := timeline.Measure(start, start.Add(duration))
		scale := func(part time.Duration) int {
			if part == 0 {
				return 0
			}
			return max(minPartHeight, int(plotHeight*part/duration))
		}
		unverifiedHeight := scale(observed - verified)
		verifiedY := max(plotHeight-scale(verified), unverifiedHeight)
		plot.Bars = append(plot.Bars, availabilityBar{formatTime(start) + ": " + describeAvailability(observed, verified), verifiedY, verifiedY - unverifiedHeight})
	}
	return plot
}
