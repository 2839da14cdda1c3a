package events

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestLogOutlastsAFailingDiskAndARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := filepath.Join(t.TempDir(), "absent")
		var announced []report.EventKind
		// runRecorder calls during after the first sample, and returns the log that is served two minutes later.
		runRecorder := func(quorumMargin int, during func()) history.Log {
			recorder := NewRecorder(RecorderConfig{
				Path: filepath.Join(directory, "events.jsonl"), Interval: 10 * time.Second, Logger: slog.New(slog.DiscardHandler),
				OnEvent: func(event report.Event) { announced = append(announced, event.Kind) },
				Observe: func() (history.Observation, error) {
					return history.Observation{UnixMilli: time.Now().UnixMilli(), Consensus: report.Consensus{QuorumMargin: quorumMargin, QuorumSize: 3}}, nil
				},
			})
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _ = recorder.Run(ctx) }()
			synctest.Wait()
			during()
			time.Sleep(2*time.Minute + time.Second)
			cancel()
			synctest.Wait()
			response := httptest.NewRecorder()
			recorder.ServeHTTP(response, httptest.NewRequest(http.MethodGet, history.Route+"?since=0", nil))
			log, err := history.ParseLog(response.Body.Bytes())
			require.NoError(t, err)
			return log
		}
		first := runRecorder(-1, func() {
			if err := os.Mkdir(directory, 0o755); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(time.Hour)
		second := runRecorder(0, func() {})
		var logged []report.EventKind
		for _, event := range second.Events {
			logged = append(logged, event.Kind)
		}
		expected := []report.EventKind{report.EventObserverStarted, report.EventQuorumLost, report.EventObserverStopped, report.EventObserverStarted, report.EventQuorumRestored}
		if !slices.Equal(logged, expected) || !slices.Equal(announced, expected) {
			t.Fatalf("logged=%v announced=%v, expected %v", logged, announced, expected)
		}
		if actual := second.Events[2].UnixMilli; actual != first.UntilMilli {
			t.Errorf("the stop has time=%d, expected that of the last sample, %d", actual, first.UntilMilli)
		}
	})
}

func TestWrongClockNeitherHidesNorErasesEvents(t *testing.T) {
	start, path := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), filepath.Join(t.TempDir(), "events.jsonl")
	// restartAt records one sample with the newest epoch at start.
	restartAt := func(now time.Time) history.Log {
		recorder := NewRecorder(RecorderConfig{Path: path, OnEvent: func(report.Event) {}, Observe: func() (history.Observation, error) {
			return history.Observation{UnixMilli: now.UnixMilli(), CertifiedMilli: start.UnixMilli()}, nil
		}})
		require.NoError(t, recorder.recordSample())
		log, err := recorder.getLog()
		require.NoError(t, err)
		return log
	}
	restartAt(start)
	for index, wrongTime := range []time.Time{start.AddDate(3, 0, 0), start.AddDate(-3, 0, 0)} {
		restartAt(wrongTime)
		now := start.Add(time.Duration(index+1) * time.Hour)
		log := restartAt(now)
		require.Equal(t, "events", len(log.Events), 1+4*(index+1))
		require.Equal(t, "times of the first and the last event", [2]int64{log.StartMilli, log.Events[len(log.Events)-1].UnixMilli}, [2]int64{start.UnixMilli(), now.UnixMilli()})
	}
}
