package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestPublishUploadsAgainAfterARestoreDuringItsSubmission(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	var lateUploadCount atomic.Int32
	for _, server := range mesh.Servers {
		serve := server.GetFault()
		var hasFailed atomic.Bool
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			switch {
			case request.URL.Path == protocol.ChangesRoute && !hasFailed.Swap(true):
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			case request.URL.Query().Has(protocol.CheckParameter): // The backup lacks the upload.
				_, _ = writer.Write(signing.Encode(protocol.UploadResult{Missing: []uint32{0}}))
				return
			case request.URL.Path == protocol.UploadRoute && mesh.Source.Current().Header.Epoch > 1:
				lateUploadCount.Add(1)
			}
			serve(writer, request, honest)
		})
	}
	_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{})
	if err != nil || lateUploadCount.Load() < 3 {
		t.Errorf("Publish = %v with lateUploadCount=%d, expected uploads to a quorum after the certificate", err, lateUploadCount.Load())
	}
}

func TestKnownIssueVotersAcceptAReceiptOfALostHistory(t *testing.T) {
	t.Parallel()
	mesh, _, _ := startWritableMesh(t, certifyChange)
	mesh.Source.Retire("withdrawn", "directory/file")
	purgeEpoch := mesh.Source.Purge("directory/file", 1).Header.Epoch
	change := changesettest.Sign(mesh.Source.Archive, changesettest.Add("copy", []byte(storedText)))
	if receiptEpoch := change.Files.Receipts[0].LastValidEpoch; receiptEpoch <= mesh.Source.Archive.Genesis.Policy.MaxReceiptEpoch(purgeEpoch) {
		t.Fatalf("receiptEpoch=%d, expected one that no holder signs in this history", receiptEpoch)
	}
	err := mesh.Source.CheckChange(change)
	knownissue.ExpectFailure(t, err != nil, "CheckChange = %v", err)
}
