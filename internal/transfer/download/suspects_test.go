package download

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func TestReaderDoesNotWaitForAMirrorThatAServerHasReported(t *testing.T) {
	object := newTestObject(100_000)
	server, reader := newTestDownloader(t, Options{}), newTestDownloader(t, Options{HedgeDelay: time.Hour, StallTimeout: time.Hour})
	failing := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if FormatSuspects(server) == "" {
			flipFirstByte(writer, request, body)
		} else {
			neverRespond(writer, request, body)
		}
	})
	reporting := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		writer.Header().Set(SuspectsHeader, FormatSuspects(server))
		sendBody(writer, request, body)
	})
	readFrom := func(downloader *Downloader, mirrors ...Mirror) {
		_, err := downloader.Read(t.Context(), Request{Object: object.Object, Mirrors: mirrors}, io.Discard)
		require.NoError(t, err)
	}
	readFrom(server, failing.Mirror, reporting.asUnverified())
	readFrom(reader, reporting.Mirror)
	readFrom(reader, failing.Mirror, reporting.asUnverified()) // Without the report it would last for HedgeDelay.
}

func TestParseSuspectsStopsAtAMalformedItemAndAtTheLimit(t *testing.T) {
	for text, expectedCount := range map[string]int{
		"": 0, "ff": 0, "1ffffffff:1": 0, "ff:-1": 0, "FF:20,x:1,ff:2": 1, strings.Repeat("a:1,", 100): schedule.MaxSuspectCount,
	} {
		if actual := parseSuspects(text); len(actual) != expectedCount {
			t.Errorf("parseSuspects(%q) = %v, expected %d items", text, actual, expectedCount)
		}
	}
}
