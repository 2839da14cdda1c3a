//go:build !race

package simulation

import (
	"fmt"
	"os"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	scheduling "github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func TestX(t *testing.T) {
	X := scheduling.X
	dur := time.Duration(X("DUR", 20)) * time.Second
	l := newReferenceLoad(uint64(X("SEED", 1)), int(X("OPS", 75)), 0.9, dur)
	if X("STALLS", 1) > 0 {
		readEvents["stalls"](l)
	}
	l.segmentBytes = int(X("MSS", 60000))
	if at := X("LOSE", 0); at > 0 {
		fastest := slices.DeleteFunc(slices.Clone(l.mirrors), func(m *readMirror) bool { return m.LinkMbit < 2000 })
		for _, index := range l.random.Perm(len(fastest))[:len(l.mirrors)/10] {
			l.runAfter(time.Duration(at)*time.Second, func() { fastest[index].fault = pausedMirror })
		}
	}
	if at := X("LOSER", 0); at > 0 {
		for _, m := range l.mirrors {
			if m.Region == "asia" {
				l.runAfter(time.Duration(at)*time.Second, func() { m.fault = pausedMirror })
			}
		}
	}
	scheduling.Oracle = func(o [32]byte, p int64, url string) bool { return l.byURL[url].cache.Contains(cacheKey{o, p}) }
	from := time.Duration(X("FROM", 0)) * time.Second
	limit := time.Duration(X("LIMIT", 250)) * time.Millisecond
	counts := map[string]int{}
	total, printed := 0, 0
	var requestCount, remoteBytes, cacheBytes, allBytes int64
	dump, _ := os.Create(os.Getenv("DUMP"))
	l.onRead = func(r readRecord, o content.Object, traces []scheduling.RequestTrace) {
		if r.isOneShot || r.startedAt < from || r.startedAt > time.Duration(X("TO", 999))*time.Second {
			return
		}
		total++
		region := []string{"eu", "us", "asia", "oc"}[r.region]
		holders := l.listHolders(o)
		requestCount += int64(len(traces))
		for _, tr := range traces {
			allBytes += tr.ReceivedBytes
			if tr.Mirror.Region != region {
				remoteBytes += tr.ReceivedBytes
			} else if !tr.IsLookup && !slices.Contains(holders, *tr.Mirror) {
				cacheBytes += tr.ReceivedBytes
			}
		}
		if r.latency < limit || len(traces) == 0 {
			return
		}
		class := "1:<1M"
		switch {
		case r.size > 16<<20:
			class = "4:>16M"
		case r.size > 4<<20:
			class = "3:4-16M"
		case r.size > 1<<20:
			class = "2:1-4M"
		}
		near, hs := "none", ""
		for _, h := range holders {
			if h.Region == region {
				hs += fmt.Sprintf(" %s/%d/f%d", h.URL[7:], h.LinkMbit, l.byURL[h.URL].fault)
				if l.byURL[h.URL].fault == 0 {
					if h.LinkMbit == 2000 {
						near = "fast"
					} else if near == "none" {
						near = "slow"
					}
				}
			}
		}
		var last scheduling.RequestTrace
		for _, tr := range traces {
			if tr.IsComplete && !tr.IsLookup && tr.EndedAt.After(last.EndedAt) {
				last = tr
			}
		}
		if last.Mirror == nil {
			return
		}
		kind := "holder"
		switch {
		case last.Mirror.Region != region:
			kind = "remote"
		case last.IsFetching:
			kind = "fetch"
		case !slices.Contains(holders, *last.Mirror):
			kind = "cache"
		}
		counts[class+" near="+near+" "+kind]++
		counts["region "+region]++
		if dump != nil && total%7 == 0 && printed < 3000 {
			printed++
			start := time.Unix(1e9, 0).Add(r.startedAt)
			fmt.Fprintf(dump, "READ %s near=%s %s %s at=%v size=%dK latency=%d holders%s\n", class, near, kind, region, r.startedAt.Round(time.Millisecond), r.size>>10, r.latency.Milliseconds(), hs)
			sort.SliceStable(traces, func(a, b int) bool { return traces[a].PieceIndex < traces[b].PieceIndex })
			for _, tr := range traces {
				ms := func(t time.Time) int64 { return max(t.Sub(start).Milliseconds(), -1) }
				c := "C"
				if tr.IsLookup {
					c = "L"
				} else if slices.Contains(holders, *tr.Mirror) {
					c = "H"
				}
				if tr.IsFetching {
					c += "f"
				}
				fmt.Fprintf(dump, " p%d %s %s/%s/%d/f%d start=%d sent=%d hdr=%d end=%d wait=%d got=%dK\n", tr.PieceIndex, c, tr.Mirror.URL[7:], tr.Mirror.Region, tr.Mirror.LinkMbit, l.byURL[tr.Mirror.URL].fault, ms(tr.StartedAt), ms(tr.SentAt), ms(tr.RespondedAt), ms(tr.EndedAt), tr.ReportedWait.Milliseconds(), tr.ReceivedBytes>>10)
			}
		}
	}
	l.addReads(X("RATE", 1), 0, dur)
	begin := time.Now()
	l.runUntil(dur + 31*time.Second)
	out := ""
	for s := time.Duration(0); s < dur; s += 5 * time.Second {
		out += fmt.Sprint(" ", l.summarizeReads(func(r readRecord) bool { return !r.isOneShot && r.startedAt >= s && r.startedAt < s+5*time.Second }).p99.Milliseconds())
	}
	warm := l.summarizeReads(func(r readRecord) bool { return !r.isOneShot && r.startedAt >= from })
	var weighted []time.Duration
	for _, r := range l.records {
		if !r.isOneShot {
			weighted = append(weighted, r.latency)
			if r.startedAt >= 10*time.Second {
				for range 50*time.Second/(dur-10*time.Second) - 1 {
					weighted = append(weighted, r.latency)
				}
			}
		}
	}
	slices.Sort(weighted)
	over, _ := slices.BinarySearch(weighted, 250*time.Millisecond)
	o3, _ := slices.BinarySearch(weighted, 350*time.Millisecond)
	fmt.Printf(">350=%.2f ", 100-100*float64(o3)/float64(len(weighted)))
	fmt.Printf("W=%d >250=%.2f%% ", weighted[len(weighted)*99/100].Milliseconds(), 100-100*float64(over)/float64(len(weighted)))
	fmt.Printf("p50=%d p99=%d by5s[%s] small=%d oneshot=%d failed=%d sent=%.3f remote=%.1f%% cache=%.1f%% req=%.2f (%ds)\n", warm.p50.Milliseconds(), warm.p99.Milliseconds(), out,
		l.summarizeReads(func(r readRecord) bool { return !r.isOneShot && r.size <= 256<<10 && r.startedAt >= from }).p99.Milliseconds(),
		l.summarizeReads(func(r readRecord) bool { return r.isOneShot }).p99.Milliseconds(), warm.failedCount, l.computeSentRatio(),
		100*float64(remoteBytes)/float64(allBytes), 100*float64(cacheBytes)/float64(allBytes), float64(requestCount)/float64(total), int(time.Since(begin).Seconds()))
	var lines []string
	for key, count := range counts {
		if share := 100 * float64(count) / float64(total); share >= 0.02 {
			lines = append(lines, fmt.Sprintf("  %-30s %.2f%%", key, share))
		}
	}
	sort.Strings(lines)
	fmt.Println(strings.Join(lines, "\n"))
}
