// Package events keeps a server's log of what has happened to the archive, and merges it with those of other servers.
//
// Invariant: a full or failing disk stops only the file. The log continues in memory, and is written once the disk recovers.
package events

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/appendlog"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

// Requests for the log get servedCoreShare. Each waits for at most queueTimeout, which is below the dashboard's timeout.
const servedCoreShare, queueTimeout = 0.1, 2 * time.Second

// RecorderConfig configures a [Recorder]. Every field is required.
type RecorderConfig struct {
	Path     string
	Self     signing.PublicKey
	Interval time.Duration
	Observe  func() (history.Observation, error)
	// OnEvent must not block.
	OnEvent func(report.Event)
	Logger  *slog.Logger
}

// Recorder samples the state of the mesh. It is safe for concurrent use.
type Recorder struct {
	config   RecorderConfig
	requests *workqueue.Queue
	// Only Run uses these.
	writer   appendlog.Writer
	isLoaded bool
	// trimmedCount is the number of events after the last trim.
	trimmedCount int
	tracker      history.Tracker

	mutex sync.Mutex
	// log shares its events with tracker, which only appends to them.
	log history.Log
}

// NewRecorder returns a recorder, which does no I/O before [Recorder.Run].
func NewRecorder(config RecorderConfig) *Recorder {
	requests := workqueue.New(workqueue.Config{Name: "the event log", SlotCount: 1, CoreShare: servedCoreShare, MaxWait: queueTimeout})
	return &Recorder{config: config, requests: requests, writer: appendlog.Writer{Path: config.Path}}
}

// Run records until ctx ends.
func (r *Recorder) Run(ctx context.Context) error {
	ticker := time.NewTicker(r.config.Interval)
	defer ticker.Stop()
	for wasFailing := false; ; {
		err := r.recordSample()
		if err != nil && !wasFailing && ctx.Err() == nil {
			r.config.Logger.Warn("cannot save the event log; trying again", "path", r.config.Path, "error", err)
		}
		wasFailing = err != nil
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
}

// load must succeed before the first write, which replaces the file.
func (r *Recorder) load() error {
	lines, err := appendlog.ReadLines(r.config.Path)
	if err != nil {
		return err
	}
	for line := range lines {
		if event := (history.Event{}); json.Unmarshal(line, &event) == nil {
			r.tracker.Replay(event)
		}
	}
	r.isLoaded = true
	return nil
}

func (r *Recorder) recordSample() error {
	if !r.isLoaded {
		if err := r.load(); err != nil {
			return err
		}
	}
	observation, err := r.config.Observe()
	if err != nil {
		return err
	}
	if r.tracker.Rewind(observation) {
		r.writer = appendlog.Writer{Path: r.config.Path} // It replaces the file.
	}
	added := r.tracker.Observe(observation)
	if len(r.tracker.Events) > r.trimmedCount+r.trimmedCount/8 {
		r.tracker.Events = history.Trim(r.tracker.Events, time.UnixMilli(min(observation.UnixMilli, observation.CertifiedMilli)).AddDate(0, 0, -history.RetentionDays).UnixMilli())
		r.trimmedCount = len(r.tracker.Events)
	}
	r.mutex.Lock()
	r.log = history.Log{Observer: r.config.Self, StartMilli: r.tracker.Events[0].UnixMilli, UntilMilli: r.tracker.UntilMilli, Events: slices.Clip(r.tracker.Events)}
	r.mutex.Unlock()
	r.announceEvents(added, observation.Servers)
	return r.writer.Append(encodeLines(added, r.tracker.UntilMilli), func() []byte { return encodeLines(r.tracker.Events, r.tracker.UntilMilli) })
}

func (r *Recorder) announceEvents(added []history.Event, servers []report.Server) {
	if len(added) == 0 {
		return
	}
	names := map[signing.PublicKey]report.ServerName{}
	for _, server := range servers {
		names[server.ID] = history.GetName(server)
	}
	for _, event := range added {
		if !event.IsInitial {
			r.config.OnEvent(history.DescribeEvent(event, names[event.Server], []report.ServerName{names[r.config.Self]}))
		}
	}
}

// encodeLines ends with a line that has only untilMilli, from which the next start learns when this one stopped.
func encodeLines(events []history.Event, untilMilli int64) (lines []byte) {
	for _, event := range append(slices.Clip(events), history.Event{UnixMilli: untilMilli}) {
		line, _ := json.Marshal(event) // Every field encodes.
		lines = append(append(lines, line...), '\n')
	}
	return lines
}

var errNoLog = errors.New("the server has not read its event log")

// getLog returns the whole log, which the caller must not modify.
func (r *Recorder) getLog() (history.Log, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.log.Events) == 0 {
		return r.log, errNoLog
	}
	return r.log, nil
}

// ServeHTTP answers [history.Route].
func (r *Recorder) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	sinceMilli, err := strconv.ParseInt(request.URL.Query().Get("since"), 10, 64)
	if err != nil {
		http.Error(writer, "the parameter since must be a time in Unix milliseconds", http.StatusBadRequest)
		return
	}
	var encoded []byte
	err = r.requests.Run(request.Context(), func() error {
		log, err := r.getLog()
		if err == nil {
			log.Events = history.Trim(log.Events, sinceMilli)
			encoded = log.Encode()
		}
		return err
	})
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/cbor-seq")
	_, _ = writer.Write(encoded) // A failure means that the client has gone.
}
