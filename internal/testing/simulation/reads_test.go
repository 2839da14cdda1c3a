//go:build !race

package simulation

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	scheduling "github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	referenceReaderMbit = 4000
	readersPerMachine   = 8
	eventStart          = 30 * time.Second
)

// referenceLoad is the reference network with its readers.
type referenceLoad struct {
	*readWorld
	duration time.Duration
	drawFile func() content.Object
	readers  []*reader
	// knownPages holds the manifest pages that each warm reader has cached.
	pageCount     int
	knownPages    map[[2]int]bool
	seeds         []scheduling.Mirror
	oneShotShare  float64
	capacityBytes float64
}

// newReferenceLoad has a tenth of the mirrors offline and changing, and a twentieth cheating. No audit unverifies them.
func newReferenceLoad(seed uint64, operatorCount int, zipfExponent float64, duration time.Duration) *referenceLoad {
	l := &referenceLoad{
		readWorld: newReadWorld(seed, planReferenceMirrors(seed, operatorCount), serversPerOperator),
		duration:  duration, knownPages: map[[2]int]bool{}, oneShotShare: 0.02,
	}
	l.pageCount = 6 * len(l.mirrors)
	l.drawFile = l.newFileDraw(200*len(l.mirrors), zipfExponent)
	for region, count := range testnet.Apportion(2*len(l.mirrors), testnet.ReaderPercents, nil) {
		caches := l.caches[testnet.RegionNames[region]]
		for index := range count {
			warm := l.newReader(region, referenceReaderMbit)
			if index%readersPerMachine > 0 {
				warm.readerLink = l.readers[len(l.readers)-1].readerLink
			}
			warm.scheduler.SetCaches(l.caches)
			warm.measureDistances()
			warm.uncontactedCaches = slices.Clone(caches)
			l.readerRandom.Shuffle(len(caches), reflect.Swapper(warm.uncontactedCaches))
			l.readers = append(l.readers, warm)
		}
		l.seeds = append(l.seeds, caches[:min(8, len(caches))]...)
	}
	order, offlineCount := l.random.Perm(len(l.mirrors)), len(l.mirrors)/10
	for position, index := range order {
		mirror, interval := l.mirrors[index], 2*time.Minute/time.Duration(offlineCount)
		l.capacityBytes += float64(mirror.LinkMbit) * bytesPerMegabit
		if position >= len(order)-len(order)/20 {
			mirror.fault = lyingMirror + mirrorFault(position%2)
			continue
		}
		l.runAfter(time.Duration(max(position+1-offlineCount, 0))*interval, func() { mirror.fault = pausedMirror + mirrorFault(position%2) })
		l.runAfter(time.Duration(position+1)*interval, func() { mirror.fault = noMirrorFault })
	}
	return l
}

func (l *referenceLoad) startRead(object content.Object) {
	index := l.random.IntN(len(l.readers))
	if l.random.Float64() < l.oneShotShare {
		l.newReader(l.readers[index].region, referenceReaderMbit).readFile(object, l.seeds, true)
		return
	}
	lookupMirrors, page := l.seeds, [2]int{index, int(content.Shard(object.ID, 30)) % l.pageCount}
	if l.knownPages[page] {
		lookupMirrors = nil
	}
	l.knownPages[page] = true
	l.readers[index].readFile(object, lookupMirrors, false)
}

func (l *referenceLoad) addReads(rateMultiple float64, start, end time.Duration) {
	l.runPoisson(rateMultiple*100/3*float64(len(l.mirrors)), start, end, func() { l.startRead(l.drawFile()) })
}

func (w *readWorld) runUntil(end time.Duration) {
	for w.runNext(end) {
		continue
	}
}

func selectAll(readRecord) bool { return true }

func (w *readWorld) computeSentRatio() float64 {
	return float64(w.sentBytes) / float64(w.summarizeReads(selectAll).deliveredBytes)
}

func TestReferenceLoadFailsNoReadAndWastesLittle(t *testing.T) {
	t.Parallel()
	load := newReferenceLoad(1, 15, 0.9, time.Minute)
	load.addReads(1, 0, load.duration)
	load.runUntil(load.duration + readTimeout)
	if summary, ratio := load.summarizeReads(selectAll), load.computeSentRatio(); summary.failedCount > 0 || summary.p99 > time.Second || ratio > 1.05 {
		t.Errorf("%v sentRatio=%.3f, expected no failure, a p99 of at most 1 s and a ratio of at most 1.05", summary, ratio)
	}
}

func TestBurstOfNewReadersDrainsAtTheRateOfTheLinks(t *testing.T) {
	t.Parallel()
	for linkMbit, size := range map[int]int64{20: 10e6, 100: 20e6} {
		const mirrorCount, burstCount = 10, 30
		w := newReadWorld(1, slices.Repeat([]mirrorPlan{{linkMbit: linkMbit}}, mirrorCount), 1)
		capacity := mirrorCount * float64(linkMbit) * bytesPerMegabit
		readCount := 0
		startRead := func() {
			readCount++
			w.newReaderWithBusyTimeout(0, 1000, time.Minute).readFile(newReadObject(readCount, size), w.caches["eu"], true)
		}
		// The burst needs the links for drainTime beside the steady load of 43%.
		drainTime := computeLinkTime(burstCount*size, capacity*(1-0.43))
		for start := time.Duration(0); start < drainTime; start += computeLinkTime(size, capacity*0.43) {
			w.runAfter(start, startRead)
		}
		for index := range burstCount {
			w.runAfter(5*time.Second*time.Duration(index)/burstCount, startRead)
		}
		w.runUntil(time.Hour)
		summary, ratio := w.summarizeReads(selectAll), w.computeSentRatio()
		slowdown := summary.lastFinish.Seconds() / computeLinkTime(int64(readCount)*size, capacity).Seconds()
		t.Logf("linkMbit=%d: slowdown=%.3f sentRatio=%.3f", linkMbit, slowdown, ratio)
		if summary.readCount != readCount || summary.failedCount > 0 || slowdown > 1.2 || ratio > 1.05 {
			t.Errorf("linkMbit=%d: %v, expected %d complete reads, a slowdown of at most 1.2 and a ratio of at most 1.05", linkMbit, summary, readCount)
		}
	}
}

func TestOneReaderFillsItsLinkWithoutWaste(t *testing.T) {
	t.Parallel()
	for _, linkMbit := range []int{1, 10, 100, 1000} {
		w, size := newReadWorld(1, planReferenceMirrors(1, 15), serversPerOperator), max(10e6, int64(linkMbit)*1e6)
		only := w.newReader(0, linkMbit)
		only.readFile(newReadObject(0, size), w.caches["eu"], true)
		w.runUntil(time.Hour)
		summary, ratio := w.summarizeReads(selectAll), w.computeSentRatio()
		share := computeLinkTime(summary.deliveredBytes, float64(linkMbit)*bytesPerMegabit).Seconds() / summary.lastFinish.Seconds()
		t.Logf("linkMbit=%d: linkShare=%.3f sentRatio=%.3f %+v", linkMbit, share, ratio, only.scheduler.Statistics())
		if share < 0.9 || ratio > 1.05 {
			t.Errorf("linkMbit=%d: linkShare=%.3f sentRatio=%.3f, expected at least 0.9 and at most 1.05", linkMbit, share, ratio)
		}
	}
}

// readEvents add to the reference load, from eventStart.
var readEvents = map[string]func(*referenceLoad){
	"steady":   func(*referenceLoad) {},
	"uniform":  func(l *referenceLoad) { l.drawFile = l.newFileDraw(200*len(l.mirrors), 0) },
	"mtu-1500": func(l *referenceLoad) { l.segmentBytes = 1448 },
	"slow-disks": func(l *referenceLoad) {
		for _, mirror := range l.mirrors {
			mirror.disk.operationTime = time.Second / 150
		}
	},
	"stalls": func(l *referenceLoad) {
		for _, mirror := range l.mirrors {
			mirror.filler.stalls = drawStalls(l.random, l.duration, maxMirrorStallTime)
		}
		for _, warm := range l.readers {
			if warm.stalls.factor == 0 {
				warm.stalls = drawStalls(l.random, l.duration, maxReaderStallTime)
			}
		}
	},
	"one-shot": func(l *referenceLoad) { l.oneShotShare = 1 },
	"peak":     func(l *referenceLoad) { l.addReads(0.5, 0, l.duration) },
	"overload": func(l *referenceLoad) { l.addReads(2, eventStart, l.duration-15*time.Second) },
	"crowd": func(l *referenceLoad) {
		object := newReadObject(-1, 64<<20+1)
		l.runPoisson(l.capacityBytes/4/float64(object.Size), eventStart, l.duration, func() { l.startRead(object) })
	},
	"lose-fastest": func(l *referenceLoad) {
		fastest := slices.DeleteFunc(slices.Clone(l.mirrors), func(mirror *readMirror) bool { return mirror.LinkMbit < 2000 })
		for _, index := range l.random.Perm(len(fastest))[:len(l.mirrors)/10] {
			l.runAfter(eventStart, func() { fastest[index].fault = pausedMirror })
		}
	},
}

// BenchmarkReferenceNetwork reports simulated latencies at quarter scale. Its own duration means nothing.
func BenchmarkReferenceNetwork(b *testing.B) {
	for name, addEvent := range readEvents {
		for seed := range uint64(4) {
			b.Run(fmt.Sprint(name, "/", seed), func(b *testing.B) {
				for b.Loop() {
					load := newReferenceLoad(seed, 38, 0.9, 75*time.Second)
					addEvent(load)
					load.addReads(1, 0, load.duration)
					load.runUntil(load.duration + 2*readTimeout)
					load.reportMetrics(b)
				}
			})
		}
	}
}

func (l *referenceLoad) reportMetrics(b *testing.B) {
	for unit, isSelected := range map[string]func(readRecord) bool{
		"p99":         func(r readRecord) bool { return r.size <= 64<<20 },
		"p99-small":   func(r readRecord) bool { return r.size <= 256<<10 && !r.isOneShot },
		"p99-oneshot": func(r readRecord) bool { return r.isOneShot },
		"p99-event": func(r readRecord) bool {
			return r.size <= 64<<20 && r.startedAt/(10*time.Second) == eventStart/(10*time.Second)
		},
		"p99-end":   func(r readRecord) bool { return r.size <= 64<<20 && r.startedAt > l.duration-5*time.Second },
		"p99-crowd": func(r readRecord) bool { return r.size > 64<<20 && r.startedAt > eventStart+15*time.Second },
	} {
		b.ReportMetric(float64(l.summarizeReads(isSelected).p99.Milliseconds()), unit)
	}
	all := l.summarizeReads(selectAll)
	b.ReportMetric(float64(all.p50.Milliseconds()), "p50")
	b.ReportMetric(100*float64(all.lateCount)/float64(all.readCount), "%late")
	b.ReportMetric(float64(all.failedCount), "failed")
	b.ReportMetric(l.computeSentRatio(), "sent")
	during := l.summarizeReads(func(r readRecord) bool { return (r.startedAt+r.latency)/(20*time.Second) == 2 })
	b.ReportMetric(100*float64(during.deliveredBytes)/20/l.capacityBytes, "%goodput")
}
