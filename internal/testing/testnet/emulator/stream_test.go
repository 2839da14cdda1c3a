package emulator

import (
	"bytes"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

type memorySocket struct {
	bytes.Buffer
	endTime time.Time
}

func (*memorySocket) Close() error { return nil }

func (s *memorySocket) CloseWrite() error {
	s.endTime = time.Now()
	return nil
}

func TestTransferIsLimitedByItsWindowAndItsShareOfTheSlowerLink(t *testing.T) {
	for _, test := range []struct {
		name                     string
		uplinkMbit, downlinkMbit int
		sizes                    []int
		// expected is the duration of the first transfer, apart from the one-way delay.
		delay, expected, tolerance time.Duration
	}{
		{"one segment", 0, 0, []int{6e4}, 10 * time.Millisecond, 0, 0},
		{"windows of 64, 128, 256 and 512 KiB", 0, 0, []int{9e5}, 10 * time.Millisecond, 60 * time.Millisecond, 0},
		{"five windows to 1 MiB and nine of 2 MiB", 0, 0, []int{2e7}, 10 * time.Millisecond, 260 * time.Millisecond, 0},
		{"uplink", 50, 2000, []int{1e6}, 0, 160 * time.Millisecond, time.Millisecond},
		{"downlink", 2000, 50, []int{1e6}, 0, 160 * time.Millisecond, time.Millisecond},
		{"four equal transfers", 50, 0, []int{1e6, 1e6, 1e6, 1e6}, 0, 640 * time.Millisecond, 40 * time.Millisecond},
		{"small beside large", 500, 0, []int{1e6, 2e7}, 0, 32 * time.Millisecond, 5 * time.Millisecond},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sender, receiver := &host{uplink: link{rateMbit: test.uplinkMbit}}, &host{downlink: link{rateMbit: test.downlinkMbit}}
				outputs, startTime := make([]memorySocket, len(test.sizes)), time.Now()
				var relays sync.WaitGroup
				for index, size := range test.sizes {
					relays.Go(func() {
						data := bytes.Repeat([]byte("0123456789"), size/10)
						err := relayStream(&outputs[index], &memorySocket{Buffer: *bytes.NewBuffer(data)}, sender, receiver, test.delay)
						if err != nil || !bytes.Equal(outputs[index].Bytes(), data) {
							t.Errorf("relayed byteCount=%d err=%v, expected the %d bytes of the input", outputs[index].Len(), err, size)
						}
					})
				}
				relays.Wait()
				actual := outputs[0].endTime.Sub(startTime) - test.delay
				if (actual - test.expected).Abs() > test.tolerance {
					t.Errorf("duration=%v after the delay, expected %v within %v", actual, test.expected, test.tolerance)
				}
			})
		})
	}
}
