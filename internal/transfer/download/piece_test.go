package download

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

func sendOneGroup(writer http.ResponseWriter, request *http.Request, body []byte) {
	length, _ := strconv.Atoi(request.URL.Query().Get("length"))
	writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = writer.Write(body[:len(body)-max(length-content.GroupSize, 0)])
}

func TestFailedResponsesRetainOnlyTheirVerifiedBytes(t *testing.T) {
	object := newTestObject(PieceSize)
	mirrors, _ := object.startMirrors(t, 2, sendOneGroup)
	var output bytes.Buffer
	r, finish, err := newTestDownloader(t, Options{HedgeDelay: time.Hour}).startRead(t.Context(), Request{Object: object.Object, Mirrors: mirrors}, &output)
	require.NoError(t, err)
	defer finish()
	only := r.newPiece(0)
	defer only.release()
	err = errors.Join(only.fetch(t.Context()), only.writeVerified(r.writeGroups))
	if err != nil || !bytes.Equal(output.Bytes(), object.data) {
		t.Fatalf("byteCount=%d err=%v, expected the object", output.Len(), err)
	}
	retainedBytes := 0
	for _, response := range only.responses {
		if response.buffer != nil {
			retainedBytes += cap(response.buffer.data)
		}
	}
	if retainedBytes > 2*PieceSize {
		t.Errorf("retainedBytes=%d in %d responses, expected at most %d", retainedBytes, len(only.responses), 2*PieceSize)
	}
}

// The scheduler times a request from the poll that returns it, and other jobs of a search wait for its result.
func TestBlockedOutputDoesNotDelayAScheduledRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		var delay time.Duration
		err := newTestDownloader(t, Options{}).runJob(t.Context(), jobPlan{
			mirrors: []Mirror{{URL: "http://mirror.invalid"}}, // Never dialed.
			send: func(context.Context, *Call) schedule.Result {
				delay = time.Since(start)
				return schedule.Result{}
			},
			onStep: func(schedule.State) error {
				time.Sleep(100 * time.Millisecond)
				return nil
			},
		})
		if err != nil || delay != 0 {
			t.Errorf("err=%v delay=%v, expected a request without delay", err, delay)
		}
	})
}
