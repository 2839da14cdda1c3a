// Package delivery remembers which parts of which files a server has just sent, so that it can
// tell an auditor whether another holder fetched a challenged chunk from it.
//
// Invariants: a log holds nothing about readers, and its memory is bounded.
package delivery

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// MaxPositionCount bounds the positions of one query.
const MaxPositionCount = 32

// A log keeps the first delivery of a span in each of BucketCount parts of its retention period, and reports
// the earliest MaxAgeCount of a chunk. A cheat therefore cannot erase its fetch by repeating it.
const (
	BucketCount = 64
	MaxAgeCount = 3
)

// maxGenerationSize bounds a log at 2 MB. A server that sends more distinct spans in one retention period forgets sooner.
const maxGenerationSize = 14_000

// Position names a chunk of a file. Files that share a fingerprint only add noise. It is encoded as an array.
type Position struct {
	_           struct{} `cbor:",toarray"`
	Fingerprint uint32
	ChunkIndex  int64
}

// NewPosition returns the position of sample.
func NewPosition(sample challenge.Sample) Position {
	return Position{Fingerprint: computeFingerprint(sample.ID), ChunkIndex: sample.Index}
}

// computeFingerprint uses the end of id, since the files of one shard share its start.
func computeFingerprint(id content.ID) uint32 { return binary.BigEndian.Uint32(id[len(id)-4:]) }

type chunkRange struct {
	fingerprint, bucket uint32
	first, last         int64
}

// Log is safe for concurrent use. A nil *Log records nothing.
type Log struct {
	retention time.Duration
	createdAt time.Time

	mutex sync.Mutex
	// current and previous are two generations of first delivery times. All times are relative to createdAt.
	current, previous map[chunkRange]time.Duration
	rotatedAt         time.Duration
}

// NewLog returns a log that keeps each delivery for at least retention, within its size limit.
func NewLog(retention time.Duration) *Log {
	return &Log{retention: retention, createdAt: time.Now(), current: map[chunkRange]time.Duration{}, previous: map[chunkRange]time.Duration{}}
}

// RecordSpan notes that the server starts to send span of the file id to anyone.
func (l *Log) RecordSpan(id content.ID, span content.Span) {
	if l == nil || span.Length == 0 {
		return
	}
	now := time.Since(l.createdAt)
	delivered := chunkRange{computeFingerprint(id), uint32(now / (l.retention / BucketCount)), span.Offset / content.ChunkSize, (span.End() - 1) / content.ChunkSize}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now-l.rotatedAt >= l.retention || len(l.current) >= maxGenerationSize {
		clear(l.previous)
		l.current, l.previous, l.rotatedAt = l.previous, l.current, now
	}
	if _, isKnown := l.current[delivered]; !isKnown {
		l.current[delivered] = now
	}
}

// FindAges returns, by index, the ages of the earliest known deliveries within the last window of each position that has any, in ascending order.
func (l *Log) FindAges(positions []Position, window time.Duration) map[int][]time.Duration {
	indexes := make(map[uint32][]int, len(positions))
	for index, position := range positions {
		indexes[position.Fingerprint] = append(indexes[position.Fingerprint], index)
	}
	now, ages := time.Since(l.createdAt), map[int][]time.Duration{}
	cutoff := now - min(window, l.retention)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, generation := range []map[chunkRange]time.Duration{l.current, l.previous} {
		for chunks, deliveredAt := range generation {
			if deliveredAt < cutoff {
				continue
			}
			for _, index := range indexes[chunks.fingerprint] {
				if chunk := positions[index].ChunkIndex; chunks.first <= chunk && chunk <= chunks.last {
					ages[index] = insertAge(ages[index], now-deliveredAt)
				}
			}
		}
	}
	return ages
}

// insertAge keeps the highest MaxAgeCount of the sorted ages.
func insertAge(ages []time.Duration, age time.Duration) []time.Duration {
	position, _ := slices.BinarySearch(ages, age)
	ages = slices.Insert(ages, position, age)
	return slices.Delete(ages, 0, max(len(ages)-MaxAgeCount, 0))
}
