package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestStalledMetalinkReadersHoldNoSlot(t *testing.T) {
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	ctx, cancel := context.WithTimeout(t.Context(), pieceJobTimeout/2)
	defer cancel()
	for index := range maxPieceJobs + 1 {
		file := File{Object: publish(catalog, fmt.Sprint(index), generateData(2*minPieceLength+index), server)}
		started := make(chan error, 2)
		go func() {
			started <- server.gateway.visitPieces(ctx, file, minPieceLength, func(signing.Hash) error {
				started <- nil
				<-ctx.Done()
				return ctx.Err()
			})
		}()
		if err := <-started; err != nil {
			t.Fatalf("reader %d got no piece: %v", index, err)
		}
	}
}

func TestRetirementEndsADownloadOfSeveralRanges(t *testing.T) {
	const rangeCount, rangeBytes = 32, 1 << 20
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", generateData(rangeCount*rangeBytes), server)
	var ranges []string
	for index := range rangeCount {
		ranges = append(ranges, fmt.Sprintf("%d-%d", index*rangeBytes, (index+1)*rangeBytes-2))
	}
	_, body := server.dialFrom("127.0.0.1").requestHeader("/files/f HTTP/1.1\r\nRange: bytes="+strings.Join(ranges, ",")+"\r\nX-Ignored:", http.StatusPartialContent)
	catalog.commit("f", nil)
	if !isClosedEarly(t, body) {
		t.Error("every range was sent after the retirement")
	}
}

func TestShutdownWaitsForADownloadThatMakesProgress(t *testing.T) {
	const partCount, partBytes = 50, 1 << 20
	catalog := newFakeCatalog()
	server := startServer(t, catalog)
	publish(catalog, "f", generateData(partCount*partBytes), server)
	client := server.dialFrom("127.0.0.1")
	_, body := client.requestHeader("/files/f", http.StatusOK)
	go func() {
		server.gateway.WaitForRequests(t.Context())
		server.stop()
	}()
	for index := range partCount {
		time.Sleep(2 * shutdownTimeout / partCount) // This sets the reader's rate.
		if index == partCount/2 {
			server.expectStatus("/files/", http.StatusOK)
		}
		if _, err := io.CopyN(io.Discard, body, partBytes); err != nil {
			t.Fatalf("part %d: %v", index, err)
		}
	}
}
