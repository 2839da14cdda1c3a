package main

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/localcopy"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestWaitingGetSelectsItsEpochAfterTheWait(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"survey/index": {1}})
	f.checkNoError(os.Mkdir("copy", 0o755))
	lock, err := localcopy.LockTree(t.Context(), "copy", "survey", nil, new(progress))
	f.checkNoError(err)
	exitCodes := make(chan int)
	go func() {
		exitCodes <- runCommandLine(t.Context(), []string{"get", "-r", "survey", "-o", "copy"}, io.Discard, io.Discard)
	}()
	time.Sleep(300 * time.Millisecond) // A command that selects first has done so by now.
	f.Publish(map[string][]byte{"survey/index": {2}})
	lock.Release()
	require.Equal(t, "exitCode", <-exitCodes, exitSuccess)
	f.checkTree("copy", map[string][]byte{"index": {2}})
}

func TestGetDoesNotRevertACopyThatAppearsAfterItsSelection(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"survey/index": {1}})
	var once sync.Once
	f.Servers[0].SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, request)
		once.Do(func() {
			f.Publish(map[string][]byte{"survey/index": {2}})
			f.writeSourceFiles(map[string]string{"copy/index": "\x02"})
		})
		maps.Copy(writer.Header(), answer.Header())
		writer.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(writer)
	})
	f.run(exitSuccess, "get", "-r", "survey", "-o", "copy")
	f.checkTree("copy", map[string][]byte{"index": {2}})
}
