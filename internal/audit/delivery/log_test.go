package delivery

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestOnlyChunksDeliveredWithinTheWindowAreFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, recent, old := NewLog(time.Minute), content.ID{31: 1}, content.ID{31: 2}
		time.Sleep(55 * time.Second)
		log.RecordSpan(old, content.Span{Length: 1})
		time.Sleep(10 * time.Second) // The generations rotate in between.
		log.RecordSpan(recent, content.Span{Offset: content.ChunkSize, Length: 2 * content.ChunkSize})
		positions := []Position{NewPosition(challenge.Sample{ID: old})}
		for index := range int64(4) {
			positions = append(positions, NewPosition(challenge.Sample{ID: recent, Index: index}))
		}
		time.Sleep(time.Second)
		log.RecordSpan(recent, content.Span{Offset: content.ChunkSize, Length: 2 * content.ChunkSize})
		for window, expected := range map[time.Duration]map[int][]time.Duration{
			2 * time.Second: {2: {0, time.Second}, 3: {0, time.Second}},
			time.Hour:       {0: {11 * time.Second}, 2: {0, time.Second}, 3: {0, time.Second}},
		} {
			if actual := log.FindAges(positions, window); !maps.EqualFunc(actual, expected, slices.Equal) {
				t.Errorf("FindAges(window=%v) = %v, expected %v", window, actual, expected)
			}
		}
		time.Sleep(time.Minute + time.Millisecond)
		if actual := log.FindAges(positions, time.Hour); len(actual) != 0 {
			t.Errorf("FindAges = %v after the retention period, expected none", actual)
		}
	})
}

func TestRepeatedDeliveriesDoNotHideTheFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := NewLog(time.Minute)
		for range 100 {
			log.RecordSpan(content.ID{}, content.Span{Length: 1})
			time.Sleep(100 * time.Millisecond)
		}
		if actual := log.FindAges([]Position{{}}, time.Minute)[0]; len(actual) != MaxAgeCount || !slices.Contains(actual, 10*time.Second) {
			t.Errorf("ages=%v, expected %d that include 10s", actual, MaxAgeCount)
		}
	})
}

func TestLogSizeIsBounded(t *testing.T) {
	log := NewLog(time.Hour)
	for index := range int64(5 * maxGenerationSize) {
		log.RecordSpan(content.ID{}, content.Span{Offset: index * content.ChunkSize, Length: 1})
	}
	if actual := len(log.current) + len(log.previous); actual > 2*maxGenerationSize {
		t.Errorf("entryCount=%d, expected at most %d", actual, 2*maxGenerationSize)
	}
}

func BenchmarkRecordSpan(b *testing.B) {
	log := NewLog(time.Minute)
	for index := 0; b.Loop(); index++ {
		log.RecordSpan(content.ID{30: byte(index >> 8), 31: byte(index)}, content.Span{Length: 1 << 20})
	}
}
