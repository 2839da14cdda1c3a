package pacing

import (
	"math/rand/v2"
	"testing"
	"time"
)

const (
	testRate   = 5_000_000
	pieceBytes = 1 << 20
)

// response is a flow's reader. It accepts each grant at readerRate, or at once if that is 0.
type response struct {
	flow                *Flow[*response]
	readerRate          int64
	predictedWait       time.Duration
	admittedAt, readyAt time.Time
	sentBytes           int64
	isComplete          bool
	duration            time.Duration
}

// testLink runs a Queue in steps of a millisecond.
type testLink struct {
	queue   Queue[*response]
	now     time.Time
	sending []*response
}

func newTestLink(bytesPerSecond int64) *testLink {
	link := &testLink{now: time.Unix(1000, 0)}
	link.queue.SetRate(bytesPerSecond)
	return link
}

// admit returns a response without a flow after a refusal.
func (l *testLink) admit(class Class, sizeBytes int64) *response {
	r := &response{admittedAt: l.now}
	var isAdmitted bool
	r.predictedWait, isAdmitted = l.queue.Admit(l.now, Response{Class: class, SizeBytes: sizeBytes}, 0)
	if isAdmitted {
		r.flow = l.queue.NewFlow(l.now, Response{Class: class, SizeBytes: sizeBytes}, r)
		l.queue.Request(l.now, r.flow)
	}
	return r
}

func (l *testLink) advance(duration time.Duration) {
	for end := l.now.Add(duration); l.now.Before(end); l.now = l.now.Add(time.Millisecond) {
		var sending []*response
		for _, r := range l.sending {
			if r.readyAt.After(l.now) {
				sending = append(sending, r)
			} else {
				l.queue.Request(l.now, r.flow)
			}
		}
		l.sending = sending
		for flow, byteCount := l.queue.Grant(l.now); flow != nil; flow, byteCount = l.queue.Grant(l.now) {
			l.applyGrant(flow.Owner, byteCount)
		}
	}
}

func (l *testLink) applyGrant(r *response, byteCount int64) {
	r.sentBytes += byteCount
	switch {
	case r.flow.RemainingBytes() == 0:
		r.isComplete, r.duration = true, l.now.Sub(r.admittedAt)
	case r.readerRate == 0:
		l.queue.Request(l.now, r.flow)
	default:
		r.readyAt = l.now.Add(time.Duration(byteCount * int64(time.Second) / r.readerRate))
		l.sending = append(l.sending, r)
	}
}

func sumSentBytes(responses []*response) (sum int64) {
	for _, r := range responses {
		sum += r.sentBytes
	}
	return sum
}

func TestSmallResponseOnAnIdleLinkDoesNotWait(t *testing.T) {
	for _, rate := range []int64{0, testRate} {
		link := newTestLink(rate)
		r := link.admit(Verifying, 64<<10)
		link.advance(time.Millisecond)
		if !r.isComplete || r.duration != 0 || r.predictedWait != 0 {
			t.Errorf("rate=%d: %+v, expected completion without a wait", rate, r)
		}
	}
}

func TestPredictedWaitMatchesTheActualWaitAndDecidesAdmission(t *testing.T) {
	link := newTestLink(testRate)
	var admitted []*response
	for r := link.admit(Verifying, pieceBytes); r.flow != nil; r = link.admit(Verifying, pieceBytes) {
		admitted = append(admitted, r)
	}
	if expected := int(MaxWait.Seconds()*testRate/pieceBytes) + 1; len(admitted) != expected {
		t.Errorf("admitted %d responses, expected %d", len(admitted), expected)
	}
	if link.admit(Plain, pieceBytes).flow != nil {
		t.Error("a plain reader was admitted after a verifying one was refused")
	}
	link.advance(time.Second)
	if wait, isAdmitted := link.queue.Admit(link.now, Response{Class: Verifying, SizeBytes: pieceBytes}, time.Second); isAdmitted || wait > MaxWait {
		t.Errorf("Admit(maxWait=1s) = %v, %v, expected a refusal below MaxWait", wait, isAdmitted)
	}
	link.advance(MaxWait)
	for index, r := range admitted {
		actual := r.duration - pieceBytes*time.Second/testRate
		if !r.isComplete || (actual-r.predictedWait).Abs() > 2*burstDuration {
			t.Errorf("response %d waited %v, predicted %v", index, actual, r.predictedWait)
		}
	}
}

func TestOverloadKeepsTheLinkFullAndEveryClassServed(t *testing.T) {
	const seconds = 60
	link, random := newTestLink(testRate), rand.New(rand.NewPCG(1, 1))
	var streams, reads, smallReads, audits, repairs []*response
	for range 14 {
		streams = append(streams, link.admit(Plain, 1<<30))
	}
	for range seconds * 30 { // The reads alone demand three times the rate.
		reads = append(reads, link.admit(Verifying, 1+random.Int64N(pieceBytes)))
		smallReads = append(smallReads, link.admit(Verifying, 1000))
		audits = append(audits, link.admit(Audit, 1000))
		repairs = append(repairs, link.admit(Reserved, pieceBytes))
		link.advance(time.Second / 30)
	}
	capacity := int64(link.now.Sub(streams[0].admittedAt).Seconds() * testRate)
	total := sumSentBytes(streams) + sumSentBytes(reads) + sumSentBytes(smallReads) + sumSentBytes(audits) + sumSentBytes(repairs)
	if total < capacity || total > capacity+testRate/20 {
		t.Errorf("sent %d bytes, expected capacity=%d and at most a burst more", total, capacity)
	}
	if actual := link.queue.FreeRate(link.now); actual < 1 || actual > testRate/100 {
		t.Errorf("FreeRate = %d on a full link", actual)
	}
	for name, responses := range map[string][]*response{"streams": streams, "repairs": repairs} {
		if share := float64(sumSentBytes(responses)) / float64(total); share < 0.16 || share > 0.2 {
			t.Errorf("%s had share=%.3f, expected a sixth", name, share)
		}
	}
	link.advance(2 * MaxWait)
	for limit, responses := range map[time.Duration][]*response{0: audits, 50 * time.Millisecond: smallReads} {
		for _, r := range responses {
			if !r.isComplete || r.duration > limit {
				t.Fatalf("%+v, expected completion within %v", r, limit)
			}
		}
	}
	for _, r := range append(reads, repairs...) {
		if r.flow != nil && (!r.isComplete || r.duration > 2*MaxWait) {
			t.Fatalf("an admitted response starved: %+v", r)
		}
	}
}

func TestLongPlainResponsesShareTheLinkEqually(t *testing.T) {
	link := newTestLink(testRate)
	var streams []*response
	for index := range int64(100) {
		streams = append(streams, link.admit(Plain, (index+1)<<30))
	}
	link.advance(20 * time.Second)
	for index, r := range streams {
		if expected := int64(20 * testRate / len(streams)); r.sentBytes < expected*9/10 {
			t.Fatalf("stream %d sent %d bytes, expected %d", index, r.sentBytes, expected)
		}
	}
}

func TestSlowReadersNeitherDelayOthersNorCauseRefusals(t *testing.T) {
	link := newTestLink(testRate)
	for index := range 256 {
		r := link.admit(Verifying, pieceBytes)
		if r.flow == nil {
			t.Fatalf("slow reader %d was refused", index)
		}
		r.readerRate = 1000
		link.advance(10 * time.Millisecond)
	}
	fast := link.admit(Verifying, testRate)
	link.advance(1100 * time.Millisecond)
	if !fast.isComplete || fast.predictedWait > quantumDuration {
		t.Errorf("%+v, expected completion at nearly the whole rate", fast)
	}
}

func TestCanceledFlowGetsNoGrant(t *testing.T) {
	link := newTestLink(testRate)
	r := link.admit(Verifying, pieceBytes)
	link.queue.Cancel(r.flow)
	link.advance(time.Second)
	if _, isQueued := link.queue.NextGrantTime(); isQueued || r.sentBytes != 0 {
		t.Errorf("isQueued=%t sentBytes=%d after Cancel", isQueued, r.sentBytes)
	}
}

func TestAdmittedResponsesCountUntilTheyStartAreCanceledOrTimeOut(t *testing.T) {
	link := newTestLink(testRate)
	expectWait := func(expected time.Duration) {
		t.Helper()
		if actual, _ := link.queue.Admit(link.now, Response{Class: Verifying, SizeBytes: testRate}, 0); actual != expected {
			t.Errorf("predicted wait = %v, expected %v", actual, expected)
		}
	}
	canceled := link.queue.NewFlow(link.now, Response{Class: Verifying, SizeBytes: testRate}, nil)
	link.queue.NewFlow(link.now, Response{Class: Verifying, SizeBytes: testRate}, nil)
	link.admit(Verifying, testRate)
	expectWait(3 * time.Second)
	link.queue.Cancel(canceled)
	expectWait(2 * time.Second)
	link.advance(startTimeout + time.Second)
	expectWait(0)
}

func TestLongPlainResponsesThatPredateTheRateBecomeStreams(t *testing.T) {
	link := newTestLink(0)
	first, second := link.admit(Plain, 1<<30), link.admit(Plain, 1<<40)
	link.queue.SetRate(testRate)
	link.advance(20 * time.Second)
	if second.sentBytes < first.sentBytes*9/10 || link.admit(Verifying, pieceBytes).flow == nil || link.admit(Plain, 1<<30).flow == nil {
		t.Errorf("sent %d and %d bytes, expected equal shares and no refusal", first.sentBytes, second.sentBytes)
	}
}

func TestOnlyWaitingAgesAResponse(t *testing.T) {
	for _, firstGrantRate := range []int64{0, 1000} {
		link := newTestLink(testRate)
		large := link.admit(Verifying, 100*testRate)
		large.readerRate = firstGrantRate
		link.advance(time.Millisecond)
		large.readerRate = 0
		link.advance(70 * time.Second)
		small := link.admit(Verifying, 1000)
		link.advance(2 * quantumDuration)
		if !small.isComplete {
			t.Errorf("firstGrantRate=%d: a small response waits behind an old one: %+v", firstGrantRate, small)
		}
	}
}

func TestPieceWaitsOnlyForThoseOfSmallerReads(t *testing.T) {
	link := newTestLink(testRate)
	link.queue.NewFlow(link.now, Response{SizeBytes: testRate, ReadBytes: 16 << 20}, nil)
	for readBytes, expected := range map[int64]time.Duration{-1: 0, 0: 0, 8 << 20: 0, 32 << 20: time.Second, 1 << 62: time.Second} {
		if actual, _ := link.queue.Admit(link.now, Response{SizeBytes: testRate, ReadBytes: readBytes}, 0); actual != expected {
			t.Errorf("readBytes=%d: wait=%v behind a piece of a 16 MiB read, expected %v", readBytes, actual, expected)
		}
	}
}

func TestBulkPiecesYieldToALargerReadAndLeaveTheFreeRate(t *testing.T) {
	link := newTestLink(testRate)
	for range 100 {
		r := new(response)
		r.flow = link.queue.NewFlow(link.now, Response{SizeBytes: pieceBytes / 8, ReadBytes: 1 << 30}, r)
		link.queue.Request(link.now, r.flow)
	}
	link.advance(time.Second)
	if actual := link.queue.FreeRate(link.now); actual != testRate {
		t.Errorf("FreeRate = %d beside bulk pieces, expected %d", actual, testRate)
	}
	read, expected := link.admit(Verifying, pieceBytes), time.Second*pieceBytes/testRate*11/10
	if link.advance(expected); !read.isComplete {
		t.Errorf("a read of one piece has sentBytes=%d after %v, expected all", read.sentBytes, expected)
	}
}

func TestPlainResponsePrecedesThePiecesOfALargeRead(t *testing.T) {
	const rate, plainBytes = 100 * pieceBytes, 8 * pieceBytes
	link := newTestLink(rate)
	for range 30 {
		r := new(response)
		r.flow = link.queue.NewFlow(link.now, Response{SizeBytes: pieceBytes, ReadBytes: 30 * pieceBytes}, r)
		link.queue.Request(link.now, r.flow)
	}
	plain, expected := link.admit(Plain, plainBytes), 100*time.Millisecond
	if link.advance(expected); !plain.isComplete {
		t.Errorf("the plain response has sentBytes=%d after %v, expected all", plain.sentBytes, expected)
	}
}

func TestWaitOfALargeReadIncludesTheSmallReadsThatWillOvertakeIt(t *testing.T) {
	const rate, pieceCount = 100 * pieceBytes, 20
	link, piece := newTestLink(rate), Response{SizeBytes: pieceBytes, ReadBytes: 30 * pieceBytes}
	for range 500 { // They take half of the link.
		link.admit(Verifying, pieceBytes/2)
		link.advance(10 * time.Millisecond)
	}
	for range pieceCount {
		link.queue.NewFlow(link.now, piece, new(response))
	}
	expected := 2 * pieceCount * time.Second * pieceBytes / rate
	if actual, _ := link.queue.Admit(link.now, piece, 0); (actual - expected).Abs() > expected/10 {
		t.Errorf("wait=%v, expected about %v", actual, expected)
	}
}
