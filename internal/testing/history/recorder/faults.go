package recorder

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

const faultPollInterval = 100 * time.Millisecond

type faultKey struct {
	server       int
	kind, detail string
}

// watchFaults records each fault that testnet.json shows, when it ends or the record does.
func (r *recorder) watchFaults(ctx context.Context, directory string) error {
	startTimes, previous, previousTime := map[faultKey]history.Millis{}, r.state, readClock()
	emitFault := func(key faultKey, start, end history.Millis) {
		r.emit(history.Event{Start: start, End: end, Fault: &history.Fault{Kind: key.kind, Servers: []int{key.server}, Detail: key.detail}})
	}
	defer func() {
		for key, start := range startTimes {
			emitFault(key, start, readClock()+history.Millis(readTimeout.Milliseconds()))
		}
	}()
	var loadedInfo os.FileInfo
	for ; ctx.Err() == nil; _ = testnet.Sleep(ctx, faultPollInterval) {
		pollTime := readClock()
		info, err := os.Stat(filepath.Join(directory, "testnet.json"))
		if err != nil {
			return err
		}
		if loadedInfo != nil && info.ModTime().Equal(loadedInfo.ModTime()) && os.SameFile(info, loadedInfo) {
			previousTime = pollTime
			continue
		}
		network, err := testnet.Open(directory)
		if err != nil {
			return err
		}
		isActive, downTimes := map[faultKey]bool{}, map[int]history.Millis{}
		for index, server := range network.State().Servers {
			isActive[faultKey{index, history.FaultDown, ""}] = server.Paused || (server.PID == 0 && !server.Remote)
			isActive[faultKey{index, history.FaultPartition, fmt.Sprint(server.Partition)}] = server.Partition != 0
			isActive[faultKey{index, history.FaultImpaired, server.Impairment}] = server.Impairment != ""
			isActive[faultKey{index, history.FaultCheat, server.Byzantine}] = server.Byzantine != ""
			r.isCheat[index].CompareAndSwap(false, server.Byzantine != "")
			previousServer := previous.Servers[index]
			downTimes[index] = previousTime
			if server.DownSignalTime > previousServer.DownSignalTime {
				downTimes[index] = min(previousTime, history.Millis(server.DownSignalTime))
			}
			if server.TerminateSignalTime > previousServer.TerminateSignalTime {
				emitFault(faultKey{index, history.FaultStopping, ""}, history.Millis(server.TerminateSignalTime), readClock())
			}
			if previousServer.PID != 0 && server.PID != 0 && server.PID != previousServer.PID {
				emitFault(faultKey{index, history.FaultDown, "restart"}, downTimes[index], readClock())
			}
		}
		for key, start := range startTimes {
			if !isActive[key] {
				end := readClock()
				// A started server can answer and vote before testnet.json shows it.
				if requestTime := history.Millis(network.State().Servers[key.server].StartRequestTime); key.kind == history.FaultDown && requestTime > start {
					end = min(end, requestTime)
				}
				emitFault(key, start, end)
				delete(startTimes, key)
			}
		}
		for key, active := range isActive {
			if _, isKnown := startTimes[key]; active && !isKnown {
				startTimes[key] = previousTime
				if key.kind == history.FaultDown {
					startTimes[key] = downTimes[key.server]
				}
			}
		}
		previous, previousTime, loadedInfo = network.State(), pollTime, info
	}
	return nil
}
