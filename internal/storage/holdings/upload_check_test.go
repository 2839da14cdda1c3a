package holdings_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func (h *harness) postWithQuery(query string, body io.Reader) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	h.ServeHTTP(response, httptest.NewRequest(http.MethodPost, protocol.UploadRoute+"?"+query, body))
	return response
}

func TestDrainingServerAnswersOffersThatAddNoCopy(t *testing.T) {
	h := newHarness(t).start()
	objects := h.publish(3, 100)
	require.ErrorIs(t, h.SetDraining(true), nil)
	require.ErrorIs(t, os.Remove(h.formatPath("objects", objects[1])), nil)
	require.ErrorIs(t, os.Remove(h.formatPath("objects", objects[2])), nil)
	require.ErrorIs(t, os.WriteFile(h.formatPath("objects", objects[2]), make([]byte, 100), 0o600), nil)
	postOffer := func(query string, objects ...content.Object) (int, protocol.UploadResult) {
		response := h.postWithQuery(query, bytes.NewReader(h.encodeUpload(h.archive.PublisherKey, h.newOffer(objects...))))
		result, _ := signing.Decode[protocol.UploadResult](response.Body.Bytes()) // A refusal is text.
		return response.Code, result
	}
	if status, result := postOffer(protocol.CheckParameter, objects...); status != http.StatusOK || !slices.Equal(result.Missing, []uint32{1, 2}) {
		t.Errorf("check: status=%d result=%+v, expected the indexes 1 and 2", status, result)
	}
	if status, result := postOffer(protocol.CheckParameter, objects[0]); status != http.StatusOK || len(result.Missing) > 0 || result.Receipt != nil {
		t.Errorf("check of an intact object: status=%d result=%+v, expected an empty result", status, result)
	}
	if status, result := postOffer(protocol.StoredParameter, objects[0]); result.Receipt == nil {
		t.Errorf("stored: status=%d result=%+v, expected a receipt", status, result)
	}
	status, _ := postOffer("", objects[0])
	require.Equal(t, "status of a plain offer", status, http.StatusInsufficientStorage)
	response := h.postWithQuery(protocol.StoredParameter, bytes.NewReader(h.encodeFullUpload(objects[1])))
	require.Equal(t, "status of an offer with bytes", response.Code, http.StatusInsufficientStorage)
}

func TestProgressIsTheByteCountOfARunningUpload(t *testing.T) {
	h := newHarness(t).start()
	body := h.encodeFullUpload(h.newObjects(1, 1<<20)...)
	fetchProgress := func() int64 {
		byteCount, err := signing.Decode[int64](h.postWithQuery(protocol.ProgressParameter+"=first", nil).Body.Bytes())
		require.ErrorIs(t, err, nil)
		return byteCount
	}
	reader, writer := io.Pipe()
	responses := make(chan *httptest.ResponseRecorder, 1)
	go func() { responses <- h.postWithQuery(protocol.UploadIDParameter+"=first", reader) }()
	defer func() { _ = writer.Close() }()
	_, err := writer.Write(body[:300_000])
	require.ErrorIs(t, err, nil)
	require.WaitUntil(t, waitTimeout, "the progress is reported", func() bool { return fetchProgress() == 300_000 })
	_, err = writer.Write(body[300_000:])
	require.ErrorIs(t, errors.Join(err, writer.Close()), nil)
	require.Equal(t, "status", (<-responses).Code, http.StatusOK)
	require.Equal(t, "progress after the upload", fetchProgress(), 0)
}

func TestCheckOfALargeObjectVerifiesASample(t *testing.T) {
	const size = protocol.MaxFullyCheckedSize + 1
	h := newHarness(t).start()
	objects := h.publish(4, size)
	for _, object := range objects[1:] {
		require.ErrorIs(t, os.Remove(h.formatPath("objects", object)), nil)
	}
	require.ErrorIs(t, os.WriteFile(h.formatPath("objects", objects[2]), bytes.Repeat([]byte{1}, size), 0o600), nil)
	require.ErrorIs(t, os.WriteFile(h.formatPath("objects", objects[3]), make([]byte, size-1), 0o600), nil)
	objects[0].SHA256[0]++ // Only a read of the whole object would notice this.
	response := h.postWithQuery(protocol.CheckParameter, bytes.NewReader(h.encodeUpload(h.archive.PublisherKey, h.newOffer(objects...))))
	if result, err := signing.Decode[protocol.UploadResult](response.Body.Bytes()); err != nil || !slices.Equal(result.Missing, []uint32{1, 2, 3}) {
		t.Errorf("status=%d result=%+v, expected the indexes 1 to 3", response.Code, result)
	}
}

// checkSlightlyDamagedObject changes one byte of 3 stored objects, gives each the modification time that shiftTime returns,
// and reports whether a check finds all of them.
func checkSlightlyDamagedObject(t *testing.T, shiftTime func(time.Time) time.Time) (isFound bool) {
	h := newHarness(t).start()
	objects := h.publish(3, protocol.MaxFullyCheckedSize+1)
	for _, object := range objects {
		path := h.formatPath("objects", object)
		info, statErr := os.Stat(path)
		data, err := os.ReadFile(path)
		require.NoError(t, statErr, err)
		data[0]++
		require.NoError(t, os.WriteFile(path, data, 0o600), os.Chtimes(path, time.Time{}, shiftTime(info.ModTime())))
	}
	response := h.postWithQuery(protocol.CheckParameter, bytes.NewReader(h.encodeUpload(h.archive.PublisherKey, h.newOffer(objects...))))
	result, err := signing.Decode[protocol.UploadResult](response.Body.Bytes())
	require.NoError(t, err)
	return len(result.Missing) == len(objects)
}

func TestCheckHashesALargeObjectThatWasWrittenSinceItWasStored(t *testing.T) {
	require.Equal(t, "isFound", checkSlightlyDamagedObject(t, func(time.Time) time.Time { return time.Now().Add(time.Second) }), true)
}

func TestKnownIssueCheckMissesDecayOutsideItsSample(t *testing.T) {
	isFound := checkSlightlyDamagedObject(t, func(stored time.Time) time.Time { return stored })
	knownissue.ExpectFailure(t, isFound, "isFound=%t", isFound)
}
