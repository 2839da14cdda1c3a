package namespaces

import (
	"testing"
	"time"
)

func TestStallsDelayPacketsInOrderAndDropNone(t *testing.T) {
	const maxStall, packetCount = 200 * time.Millisecond, 10_000
	stalling := link{Impairment: Impairment{MaxStall: maxStall}, rateMbit: 100}
	var lastDueAt, totalDelay time.Duration
	for index := range packetCount {
		sent, sentAt := acquirePacket(10_000), time.Duration(index)*time.Millisecond
		if sent.dueAt = sentAt; !stalling.admitPacket(sent) {
			t.Fatalf("packet %d was dropped at 80%% of the rate", index)
		}
		if sent.dueAt < lastDueAt || sent.dueAt-sentAt > maxStall+time.Millisecond {
			t.Fatalf("sentAt=%v dueAt=%v lastDueAt=%v, expected order and a delay of at most %v", sentAt, sent.dueAt, lastDueAt, maxStall)
		}
		lastDueAt, totalDelay = sent.dueAt, totalDelay+sent.dueAt-sentAt
	}
	if actual := totalDelay / packetCount; actual < maxStall/10 {
		t.Errorf("meanDelay=%v, expected at least %v", actual, maxStall/10)
	}
}
