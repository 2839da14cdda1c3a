package upload

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// scriptedHolder answers each request with the next of replies, and counts the bytes that it receives.
type scriptedHolder struct {
	replies           [][]byte
	receivedByteCount int64
}

func (h *scriptedHolder) RoundTrip(request *http.Request) (*http.Response, error) {
	defer func() { _ = request.Body.Close() }()
	if _, err := protocol.ReadUploadHeader(request.Body); err != nil {
		return nil, err
	}
	byteCount, err := io.Copy(io.Discard, request.Body)
	h.receivedByteCount += byteCount
	reply := h.replies[0] // A third request panics.
	h.replies = h.replies[1:]
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(reply))}, err
}

func FuzzRepliesYieldOnlyTheHoldersReceipt(f *testing.F) {
	const lastValidEpoch = 9
	data, key := []byte("data"), archive.ServerKeys[0]
	object := content.DescribeBytes(data)
	encodeReceipt := func(key signing.PrivateKey, epoch uint64) []byte {
		signed := signing.Sign(key, archive.ID, changeset.Receipt{LastValidEpoch: epoch, ObjectsHash: changeset.HashObjects([]content.Object{object})})
		return signing.Encode(protocol.UploadResult{Receipt: &signed.Signature})
	}
	expected := encodeReceipt(key, lastValidEpoch)
	f.Add(expected, []byte{})
	f.Add(encodeReceipt(key, lastValidEpoch-1), expected)
	f.Add(encodeReceipt(archive.ServerKeys[1], lastValidEpoch), expected)
	for _, missing := range [][]uint32{{}, {0}, {1}, {0, 0}, {1<<32 - 1}} {
		f.Add(signing.Encode(protocol.UploadResult{Missing: missing}), expected)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		holder := &scriptedHolder{replies: [][]byte{first, second}}
		attempt := &transfer{mirror: download.Mirror{ID: key.Public(), URL: "http://holder.invalid"}, itemIndexes: []uint32{0}, batch: &collector{Batch: Batch{
			ArchiveID: archive.ID, Key: archive.PublisherKey, LastValidEpoch: lastValidEpoch, HTTPClient: &http.Client{Transport: holder}, Link: &Link{},
			Items:    []Item{{Name: "file", Object: object, Open: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }}},
			ReadSpan: func(context.Context, download.Mirror, content.Object, content.Span) error { return nil },
		}}}
		receipt, err := attempt.run(t.Context(), func() {})
		if actual := signing.Encode(protocol.UploadResult{Receipt: &receipt.Signature}); (err == nil && !bytes.Equal(actual, expected)) || (err != nil && bytes.Equal(first, expected)) {
			t.Errorf("run = %+v, %v, expected the receipt %x", receipt, err, expected)
		}
		if holder.receivedByteCount > 2*object.Size {
			t.Errorf("receivedByteCount=%d, expected at most two copies of size=%d", holder.receivedByteCount, object.Size)
		}
	})
}
