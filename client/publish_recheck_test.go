package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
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

// forceRecheck fails each server's first submission, and lets answerOffer replace the result of an upload.
func forceRecheck(mesh *apitest.Mesh, answerOffer func(isCheck bool, offer protocol.UploadOffer) *protocol.UploadResult) {
	for _, server := range mesh.Servers {
		serve := server.GetFault()
		var hasFailed atomic.Bool
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if request.URL.Path == protocol.ChangesRoute && !hasFailed.Swap(true) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			if request.URL.Path == protocol.UploadRoute {
				body, _ := io.ReadAll(request.Body)
				request.Body = io.NopCloser(bytes.NewReader(body))
				header, _ := protocol.ReadUploadHeader(bytes.NewReader(body)) // A cancelled request has an empty offer.
				offer, _ := header.Offer.DecodeUnverified()
				if result := answerOffer(request.URL.Query().Has(protocol.CheckParameter), offer); result != nil {
					_, _ = writer.Write(signing.Encode(*result))
					return
				}
			}
			serve(writer, request, honest)
		})
	}
}

func TestRecheckReportsAPurge(t *testing.T) {
	t.Parallel()
	var isPurged atomic.Bool
	mesh, _, publisher := startWritableMesh(t, func(mesh *apitest.Mesh, _ int, change changeset.Change) protocol.ChangeResult {
		if !isPurged.Load() {
			addedEpoch := mesh.Source.Advance(change).Header.Epoch
			mesh.Source.Retire("withdrawn", "directory/file")
			mesh.Source.Retire("withdrawn", "new")
			mesh.Source.Purge("new", addedEpoch)
			isPurged.Store(true)
		}
		return protocol.ChangeResult{Epoch: mesh.Source.Current().Header.Epoch}
	})
	forceRecheck(mesh, func(bool, protocol.UploadOffer) *protocol.UploadResult {
		if !isPurged.Load() {
			return nil
		}
		return &protocol.UploadResult{Purged: []uint32{0}}
	})
	if _, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("new", storedText)}, client.PublishOptions{}); !errors.Is(err, client.ErrPurged) {
		t.Errorf("Publish = %v, expected ErrPurged", err)
	}
}

func TestRecheckKeepsTheLimitOfAnOffer(t *testing.T) {
	t.Parallel()
	mesh, _, publisher := startWritableMesh(t, certifyChange)
	earlier := map[string][]byte{}
	var files []client.SourceFile
	for index := range protocol.MaxUploadObjects + 1 {
		files = append(files, newSourceFile(fmt.Sprint("table/", index), storedText))
		earlier[files[index].Path] = nil
	}
	mesh.Publish(earlier)
	var hasFullOffer, hasExcessOffer atomic.Bool
	forceRecheck(mesh, func(isCheck bool, offer protocol.UploadOffer) *protocol.UploadResult {
		hasFullOffer.CompareAndSwap(false, isCheck && len(offer.Objects) == protocol.MaxUploadObjects)
		hasExcessOffer.CompareAndSwap(false, len(offer.Objects) > protocol.MaxUploadObjects)
		return nil
	})
	publisher.Timeout = 5 * time.Minute
	if _, err := publisher.Publish(t.Context(), files, client.PublishOptions{Replace: true}); err != nil || !hasFullOffer.Load() || hasExcessOffer.Load() {
		t.Errorf("Publish = %v with hasFullOffer=%t and hasExcessOffer=%t", err, hasFullOffer.Load(), hasExcessOffer.Load())
	}
}

func TestVotersAcceptAReceiptOfALostHistory(t *testing.T) {
	t.Parallel()
	mesh, _, _ := startWritableMesh(t, certifyChange)
	archive, operation := mesh.Source.Archive, changesettest.Add("copy", []byte(storedText))
	// No holder of generation 0 signs a later last valid epoch than this.
	receiptEpoch := archive.Genesis.Policy.MaxReceiptEpoch(membership.EpochsPerGeneration / 2)
	checkChange := func() error {
		change := mesh.Source.Sign(operation)
		change.Files.Receipts = nil
		for _, key := range archive.ServerKeys {
			change.Files.Receipts = append(change.Files.Receipts, changesettest.SignReceipt(archive, key, receiptEpoch, []changeset.Operation{operation}))
		}
		return mesh.Source.CheckChange(change)
	}
	if err := checkChange(); err != nil {
		t.Fatalf("CheckChange before the recovery = %v", err)
	}
	mesh.Source.Followers = nil
	mesh.Source.Recover(certificate.Record{Generation: 1})
	if rejection, ok := errors.AsType[*changeset.Rejection](checkChange()); !ok || rejection.Code != changeset.CodeReceipts {
		t.Errorf("CheckChange after the recovery = %v, expected code=%q", rejection, changeset.CodeReceipts)
	}
}
