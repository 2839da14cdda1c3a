package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// acceptChanges makes the servers sign a receipt for every upload and judge each change. They run beforeJudging and afterCertifying once.
func (f readerFixture) acceptChanges(beforeJudging, afterCertifying func()) {
	var mutex sync.Mutex
	beforeJudging, afterCertifying = sync.OnceFunc(beforeJudging), sync.OnceFunc(afterCertifying)
	judgeChange := func(change changeset.Change) protocol.ChangeResult {
		mutex.Lock()
		defer mutex.Unlock()
		beforeJudging()
		if rejection, isRejected := errors.AsType[*changeset.Rejection](f.Source.CheckChange(change)); isRejected {
			return protocol.ChangeResult{Rejection: rejection}
		}
		defer afterCertifying()
		return protocol.ChangeResult{Epoch: f.Source.Advance(change).Header.Epoch}
	}
	for index, server := range f.Servers {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path != protocol.UploadRoute && request.URL.Path != protocol.ChangesRoute {
				honest.ServeHTTP(writer, request)
				return
			}
			body, _ := io.ReadAll(request.Body)
			if change, err := signing.Decode[changeset.Change](body); err == nil {
				_, _ = writer.Write(signing.Encode(judgeChange(change)))
			} else if header, err := protocol.ReadUploadHeader(bytes.NewReader(body)); err == nil {
				archive := f.Source.Archive
				offer, _ := header.Verify(archive.ID)
				_, _ = writer.Write(signing.Encode(protocol.UploadResult{Receipt: new(signing.Sign(archive.ServerKeys[index], archive.ID, offer.DescribeReceipt()).Signature)}))
			}
		})
	}
}

func TestRevertAgreesWithAConcurrentRetirement(t *testing.T) {
	for _, path := range []string{"survey", "survey/a"} {
		for _, isRetiredFirst := range []bool{true, false} {
			t.Run(fmt.Sprintf("path=%s isRetiredFirst=%t", path, isRetiredFirst), func(t *testing.T) {
				f := newReaderFixture(t, 4)
				f.checkNoError(trustfile.SaveKey("publisher.key", f.Source.Archive.PublisherKey))
				epoch := f.Publish(map[string][]byte{"survey/a": []byte("private")})
				f.Publish(map[string][]byte{"survey/a": []byte("corrected")})
				retire := func() { f.Source.RetireVersion("personal data", "survey/a", epoch) }
				expectedExitCode, expectedText := exitRetired, "corrected"
				if isRetiredFirst {
					f.acceptChanges(retire, func() {})
				} else {
					expectedExitCode, expectedText = exitSuccess, "private"
					f.acceptChanges(func() {}, retire)
				}
				f.run(expectedExitCode, "revert", path, "--epoch", fmt.Sprint(epoch), "--key", "publisher.key", "--no-wait")
				f.checkOutput(expectedText, "get", "survey/a", "-o", "-")
			})
		}
	}
}

func TestNearerTagCannotChangeTheVersionOfAPath(t *testing.T) {
	f := newOwnerFixture(t)
	f.acceptChanges(func() {}, func() {})
	f.Publish(map[string][]byte{"survey/2026/a": []byte("first")})
	f.run(exitSuccess, "tag", "survey", "v1", "--key", "publisher.key")
	f.Publish(map[string][]byte{"survey/2026/a": []byte("second")})
	f.checkOutput("first", "get", "survey/2026/a", "--tag", "v1", "-o", "-")
	f.checkContains(f.run(exitFailure, "tag", "survey/2026", "v1", "--key", "publisher.key"), `tag "v1" of directory "survey/"`)
	f.writeSourceFiles(map[string]string{"source/b": "third"})
	f.checkContains(f.run(exitFailure, "publish", "source", "--as", "survey/2026", "--tag", "v1", "--key", "publisher.key"), "nothing was saved")
	f.checkOutput("first", "get", "survey/2026/a", "--tag", "v1", "-o", "-")
}

func TestRevertRestoresAPathThatHasChangedItsKind(t *testing.T) {
	f := newReaderFixture(t, 4)
	f.checkNoError(trustfile.SaveKey("publisher.key", f.Source.Archive.PublisherKey))
	f.acceptChanges(func() {}, func() {})
	fileEpoch := f.Publish(map[string][]byte{"survey/results": {1}})
	f.Source.Apply(changesettest.Delete(f.Source.Tree(), "survey/results"))
	directoryEpoch := f.Publish(map[string][]byte{"survey/results/a": {2}, "survey/results/sub/b": {3}, "survey/results.txt": {4}})
	for _, test := range []struct {
		epoch    uint64
		expected string
	}{{fileEpoch, "survey/results\nsurvey/results.txt\n"}, {directoryEpoch, "survey/results.txt\nsurvey/results/a\nsurvey/results/sub/b\n"}} {
		previousEpoch := f.Source.Current().Header.Epoch
		f.run(exitSuccess, "revert", "survey/results", "--epoch", fmt.Sprint(test.epoch), "--key", "publisher.key", "--no-wait")
		if actual := f.Source.Current().Header.Epoch; actual != previousEpoch+1 {
			t.Errorf("epoch=%d after the revert, expected %d", actual, previousEpoch+1)
		}
		f.checkOutput(test.expected, "ls", "-r", "survey", "--epoch", fmt.Sprint(previousEpoch+1))
	}
}

func TestPublisherCommandsWaitForServersThatRestart(t *testing.T) {
	for _, arguments := range [][]string{
		{"revert", "survey", "--epoch", "2", "--dry-run"}, {"publish", "source", "--as", "survey", "--tag", "v1", "--no-wait"},
		{"staged", "discard", "--all"}, {"restore-versions", "--dry-run"},
	} {
		t.Run(arguments[0], func(t *testing.T) {
			f := newReaderFixture(t, 4)
			f.checkNoError(errors.Join(trustfile.SaveKey("publisher.key", f.Source.Archive.PublisherKey), os.Mkdir("source", 0o700), os.WriteFile("source/a", []byte("first"), 0o600)))
			for f.Publish(map[string][]byte{"survey/a": []byte("first")}) < 2 {
				f.Publish(map[string][]byte{"survey/a": []byte("second")})
			}
			f.acceptChanges(func() {}, func() {})
			getRestartTime := sync.OnceValue(func() time.Time { return time.Now().Add(time.Second) })
			for _, server := range f.Servers {
				previous := server.GetFault()
				server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
					if time.Now().Before(getRestartTime()) {
						panic(http.ErrAbortHandler)
					}
					previous(writer, request, honest)
				})
			}
			f.run(exitSuccess, append(arguments, "--key", "publisher.key")...)
		})
	}
}

func TestRevertIsNoDownload(t *testing.T) {
	f := newReaderFixture(t, 4)
	f.checkNoError(trustfile.SaveKey("publisher.key", f.Source.Archive.PublisherKey))
	f.acceptChanges(func() {}, func() {})
	epoch := f.Publish(map[string][]byte{"survey/a": []byte("first")})
	f.Publish(map[string][]byte{"survey/a": []byte("wrong")})
	var countedCount, inlineCount atomic.Int64
	for _, server := range f.Servers {
		accept := server.GetFault()
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if apitest.IsObjectRequest(request) && !usage.IsUncounted(request.Header.Get(usage.UncountedHeader), 0) {
				countedCount.Add(1)
			}
			body, _ := io.ReadAll(request.Body)
			if request.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("first")) {
				inlineCount.Add(1)
			}
			accept(writer, request, honest)
		})
	}
	f.run(exitSuccess, "revert", "survey", "--epoch", fmt.Sprint(epoch), "--key", "publisher.key", "--no-wait")
	require.Equal(t, "inlineCount", inlineCount.Load(), 0)
	archive, err := client.Open(f.ArchiveFile, client.Options{})
	require.NoError(t, err)
	defer func() { require.NoError(t, archive.Close()) }()
	file, err := archive.Resolve(t.Context(), "survey/a", 0)
	require.NoError(t, err)
	countedCount.Store(0) // The publisher's spot checks are not of this read.
	data, err := io.ReadAll(openStoredFile(t.Context(), archive, file))
	if string(data) != "first" || err != nil || countedCount.Load() != 0 {
		t.Errorf("data=%q err=%v countedCount=%d, expected the file from uncounted requests", data, err, countedCount.Load())
	}
}

func TestTagCannotContradictOneBelowIt(t *testing.T) {
	f := newOwnerFixture(t)
	f.acceptChanges(func() {}, func() {})
	f.Publish(map[string][]byte{"survey/2026/a": []byte("first")})
	for _, name := range []string{"v1", "v2"} {
		f.run(exitSuccess, "tag", "survey/2026", name, "--key", "publisher.key")
	}
	f.writeSourceFiles(map[string]string{"study/2026/a": "second"})
	f.checkContains(f.run(exitFailure, "publish", "study", "--as", "survey", "--replace", "--tag", "v1", "--key", "publisher.key"), "nothing was saved")
	f.Publish(map[string][]byte{"survey/2027/a": []byte("other")})
	f.run(exitSuccess, "tag", "survey", "v2", "--key", "publisher.key")
	f.Publish(map[string][]byte{"survey/2026/a": []byte("second")})
	for _, directory := range []string{"survey", "/"} {
		f.checkContains(f.run(exitFailure, "tag", directory, "v1", "--key", "publisher.key"), `tag "v1" of directory "survey/2026/"`)
	}
}
