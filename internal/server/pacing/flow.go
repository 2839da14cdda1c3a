package pacing

import (
	"math"
	"time"
)

// Class says who receives a response.
type Class int

const (
	// Verifying is a reader that verifies the bytes.
	Verifying Class = iota
	// Plain is a plain HTTP client's read of a file, or anyone's read of metadata.
	Plain
	// Reserved is a repair or a save, proven by a signed token.
	Reserved
	// Audit is a small read with a signed token. It never waits, so the caller limits its rate.
	Audit
)

// Response describes a body that is about to be sent.
type Response struct {
	Class     Class
	SizeBytes int64
	// ReadBytes, if not 0, is the size of the read of which the response is one piece.
	ReadBytes int64
	// DiskWait precedes the wait for the link.
	DiskWait time.Duration
}

const (
	// agingHalfLife is the age at which a response ranks like a new one of half its remaining size.
	agingHalfLife = time.Second
	// A piece yields to other responses for its read's size over yieldBytesPerSecond, up to maxYield.
	yieldBytesPerSecond = 32 << 20
	maxYield            = 2 * time.Second
	// largeReadYield, that of 4 MiB, exceeds most waits.
	largeReadYield = 125 * time.Millisecond
	// A plain response ranks at worst like one piece. Its reader has no other source, so it precedes the pieces of large reads.
	maxPlainRankBytes = 1 << 20

	// A grant is what the flow's reader is expected to accept within grantHorizon, so a slow
	// reader cannot reserve link time that it does not use.
	grantHorizon    = 20 * time.Millisecond
	firstGrantBytes = 64 << 10
	minGrantBytes   = 16 << 10
	maxGrantGrowth  = 4
)

// Flow is one admitted response. It is queued only between Request and its grant, so a flow that
// is busy with its reader or its source delays no other.
type Flow[T any] struct {
	// Owner is for the caller's use.
	Owner T

	class                     Class
	laneIndex                 int
	sizeBytes, remainingBytes int64
	isStarting, isBulk        bool
	// age is the time spent behind other flows, which excludes that of the flow's own bytes.
	age, yield  time.Duration
	requestedAt time.Time
	// rank orders the waiting flows of a lane. The earliest is served first.
	rank time.Time
	// grantBytes is the size of the requested grant, and afterwards that of the last one.
	grantBytes int64
	// grantedAt is the time of the last grant, or of the admission.
	grantedAt time.Time
}

// RemainingBytes returns the part of the response that has not been granted.
func (f *Flow[T]) RemainingBytes() int64 { return f.remainingBytes }

// Resize corrects the size of a response before its first Request.
func (f *Flow[T]) Resize(sizeBytes int64) {
	f.sizeBytes = sizeBytes
	f.remainingBytes = sizeBytes
}

func (f *Flow[T]) isLargeRead() bool { return f.yield > largeReadYield }

// computeRank gives least remaining bytes first, with aging. Streams take turns instead.
func (f *Flow[T]) computeRank(now time.Time) time.Time {
	if f.laneIndex == streamLane {
		return now
	}
	rankedBytes := f.remainingBytes
	if f.class == Plain {
		rankedBytes = min(rankedBytes, maxPlainRankBytes)
	}
	return now.Add(time.Duration(math.Log2(float64(rankedBytes)+1)*float64(agingHalfLife)) + f.yield - f.age)
}

func (f *Flow[T]) computeGrantBytes(now time.Time) int64 {
	if f.remainingBytes == f.sizeBytes {
		return firstGrantBytes
	}
	elapsed := max(now.Sub(f.grantedAt), grantHorizon/maxGrantGrowth)
	return max(f.grantBytes*int64(grantHorizon)/int64(elapsed), minGrantBytes)
}

// countBacklogBytes returns the bytes that f sends before a flow of a later rank starts.
func (f *Flow[T]) countBacklogBytes() int64 {
	if f.laneIndex == streamLane {
		return min(f.grantBytes, f.remainingBytes)
	}
	return f.remainingBytes
}
