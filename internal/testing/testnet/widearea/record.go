package widearea

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history/recorder"
)

// recording is a running recorder.
type recording struct {
	path   string
	output bytes.Buffer
	cancel context.CancelFunc
	done   chan error
}

// startRecording returns once the recorder has saved its first files. The caller cancels the recording, after an error too.
func (r *run) startRecording(ctx context.Context, path string) (*recording, error) {
	record, ready := &recording{path: path, done: make(chan error, 1)}, make(chan struct{})
	ctx, record.cancel = context.WithCancel(ctx)
	options := recorder.Options{
		Seed: r.Seed, ReadsPerSecond: 20, WritesPerSecond: 0.5, FileCount: 64, ObserverCount: 4,
		HasExternalFaults: true, OnReady: func() { close(ready) },
	}
	// The recorder must know the cheats before the start time is chosen, so that it does not trust them.
	for index, isCheat := range r.isCheat {
		if isCheat {
			event, err := history.ParseCheats(r.state.Servers[index].Name, recorder.ListServers(r.state))
			if err != nil {
				return record, err
			}
			options.Faults = append(options.Faults, event)
		}
	}
	go func() { record.done <- recorder.Run(ctx, r.network, options, &record.output) }()
	select {
	case <-ready:
		return record, nil
	case err := <-record.done:
		return record, errors.Join(errors.New("the recorder ended before it had saved its files"), err)
	}
}

// checkRecording ends record, adds the planned outages, writes it and checks it against every promise.
func (r *run) checkRecording(record *recording) (verdict string, isViolated bool) {
	record.cancel()
	err := <-record.done
	convertOffset := func(offset time.Duration) history.Millis { return history.Millis(r.startTime.Add(offset).UnixMilli()) }
	for _, fault := range r.faults {
		if fault.Kind == faultCheat {
			fault.End = fault.Start + restartDuration // It restarts to become a cheat.
		}
		outage := &history.Fault{Kind: history.FaultDown, Servers: []int{fault.Server}}
		event := history.Event{Start: convertOffset(fault.Start), End: convertOffset(fault.End), Fault: outage}
		err = errors.Join(err, json.NewEncoder(&record.output).Encode(event))
	}
	if err := errors.Join(err, os.WriteFile(record.path, record.output.Bytes(), 0o644)); err != nil {
		return "the recorder failed: " + err.Error(), true
	}
	parsed, err := history.Parse(&record.output)
	if err != nil {
		return "the record is invalid: " + err.Error(), true
	}
	report, err := history.Check([]history.Record{parsed}, nil)
	if err != nil {
		return "the checker failed: " + err.Error(), true
	}
	return report.String(), len(report.ListViolated()) > 0
}
