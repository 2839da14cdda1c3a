package history

import "sort"

// redirectDeadline is the documented age at which the stable address stops using a list of verified mirrors.
const redirectDeadline = 60 * second

// checkRedirects checks that the stable address names only a mirror that some observer showed as
// verified within the deadline. In a partition, the observers may all be on another side than its source.
func (c *checker) checkRedirects() {
	for _, event := range c.events {
		if event.Redirect == nil {
			continue
		}
		server, from := event.Redirect.Server, event.Start-redirectDeadline
		if server == -1 {
			c.reportViolation(PromiseRedirects, event, "location=%s is not the requested file on a member", event.Redirect.Location)
			continue
		}
		// The views start with the last one before the deadline.
		first := sort.Search(len(c.views), func(index int) bool { return c.views[index].End > from }) - 1
		end := sort.Search(len(c.views), func(index int) bool { return c.views[index].End > event.End+c.getMaxGap() })
		wasVerified, isCovered, previousTime := false, first >= 0, from
		for _, view := range c.views[max(first, 0):end] {
			wasVerified = wasVerified || view.View.States[server] == StateVerified
			isCovered = isCovered && view.End-previousTime <= c.getMaxGap()
			previousTime = view.End
		}
		switch {
		case wasVerified:
			c.report.addCase(PromiseRedirects)
		case !isCovered || previousTime < event.End || c.mayBePartitioned(-1, from, event.End):
			c.report.Verdicts[PromiseRedirects].UndecidedCount++
		default:
			c.reportViolation(PromiseRedirects, event, "a reader was sent to %s, which no observer has shown as verified for %d s", c.getName(server), redirectDeadline/second)
		}
	}
}
