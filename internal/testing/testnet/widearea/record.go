package widearea

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/history/recorder"
)

const maxFaultFileBytes = 1 << 20

// recording is a running recorder.
type recording struct {
	directory string
	output    bytes.Buffer
	cancel    context.CancelFunc
	done      chan error
}

// startRecording returns once the recorder has saved its first files. The caller cancels the recording, after an error too.
func (r *run) startRecording(ctx context.Context, directory string) (*recording, error) {
	record, ready := &recording{directory: directory, done: make(chan error, 1)}, make(chan struct{})
	ctx, record.cancel = context.WithCancel(ctx)
	options := recorder.Options{
		Seed: r.Seed, ReadsPerSecond: 20, WritesPerSecond: 1, FileCount: r.RecordedFileCount, ObserverCount: 4,
		HasExternalFaults: true, RecordsRedirects: r.state.Topology.Format != 1, OnReady: func() { close(ready) },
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

// listPlannedFaults returns the faults of the scenario as the checker describes them.
func (r *run) listPlannedFaults() (events []history.Event, err error) {
	convertOffset := func(offset time.Duration) history.Millis { return history.Millis(r.startTime.Add(offset).UnixMilli()) }
	addFault := func(start, end time.Duration, fault history.Fault) {
		events = append(events, history.Event{Start: convertOffset(start), End: convertOffset(end), Fault: &fault})
	}
	for _, fault := range r.faults {
		servers := []int{fault.Server}
		if fault.Kind == faultCheat {
			if r.state.Servers[fault.Server].Remote { // The recorder sees the kind of a local cheat itself.
				addFault(fault.Start, fault.End, history.Fault{Kind: history.FaultCheat, Servers: servers, Detail: fault.CheatKind})
			}
			fault.End = fault.Start + restartDuration // It restarts to become a cheat.
		}
		addFault(fault.Start, fault.End, history.Fault{Kind: history.FaultDown, Servers: servers})
	}
	overload := history.Fault{Kind: history.FaultOverload}
	if r.Event == eventBurst {
		overload.DemandPercent, err = r.computeBurstDemandPercent()
	}
	if r.Event == eventBurst || r.Event == eventCrowd {
		addFault(r.EventStart, r.getEventEnd(), overload)
	}
	return events, err
}

// computeBurstDemandPercent returns the burst's planned byte rate over the links of all servers but
// the Sybils. Offline servers count too, so it never exceeds the share of the live links.
func (r *run) computeBurstDemandPercent() (int, error) {
	ranks, err := r.drawPopularity(r.Files)
	if err != nil {
		return 0, err
	}
	servers, capacity := r.state.Select(isHonest), 0.0
	for _, server := range servers {
		capacity += float64(server.LinkMbit) * bytesPerMegabit
	}
	readsPerSecond := readsPerServerSecond * float64(len(servers)) * r.RateMultiple * r.BurstMultiple * (1 - r.MissFraction)
	return int(100 * readsPerSecond * cmp.Or(float64(r.RangeBytes), ranks.computeMeanBytes()) / capacity), nil
}

// readExternalFaults returns the faults that the file at path declares, one a line. It may be absent.
func (r *run) readExternalFaults(path string) (events []history.Event, err error) {
	text, err := textfile.Read(path, maxFaultFileBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range strings.FieldsSeq(string(text)) {
		event, err := history.ParseFault(line, recorder.ListServers(r.state))
		if err != nil {
			return events, fmt.Errorf("%s: %w", path, err)
		}
		events = append(events, event)
	}
	return events, err
}

// checkRecording ends record, adds the planned and the external faults, writes it and checks it against every promise.
func (r *run) checkRecording(record *recording) (verdict string, isViolated bool) {
	record.cancel()
	recordErr := <-record.done
	faults, err := r.readExternalFaults(filepath.Join(record.directory, "faults.txt"))
	plannedFaults, planErr := r.listPlannedFaults()
	for _, event := range append(faults, plannedFaults...) {
		err = errors.Join(err, json.NewEncoder(&record.output).Encode(event))
	}
	err = errors.Join(recordErr, planErr, err, os.WriteFile(filepath.Join(record.directory, "record.jsonl"), record.output.Bytes(), 0o644))
	if err != nil {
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
