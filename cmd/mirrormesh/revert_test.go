package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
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
