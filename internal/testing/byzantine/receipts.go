package byzantine

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

// discardUploads keeps each upload only until the publisher's spot check, which a receipt must pass
// to be certified. It deletes the objects before it answers, so the node never claims them.
func discardUploads(c *cheat) {
	var uploads sync.Map // content.ID -> []content.Object, the objects of its upload
	c.publicWrappers = append(c.publicWrappers, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if isUploadRequest(request) {
				objects := c.peekUploadedObjects(request)
				for _, object := range objects {
					uploads.Store(object.ID, objects)
				}
			}
			query, isObjectRequest := parseObjectRequest(request)
			objects, isUploaded := uploads.Load(query.Object.ID)
			if !isObjectRequest || !isUploaded {
				next.ServeHTTP(writer, request)
				return
			}
			for _, object := range objects.([]content.Object) {
				uploads.Delete(object.ID)
			}
			c.serveAndDelete(writer, request, next, objects.([]content.Object))
		})
	})
}

// discardUploadsAtOnce deletes each upload before it returns the receipt, so the spot check fails.
func discardUploadsAtOnce(c *cheat) {
	var jobs sync.Map // upload ID -> []content.Object
	c.publicWrappers = append(c.publicWrappers, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !isUploadRequest(request) {
				next.ServeHTTP(writer, request)
				return
			}
			parameters, objects := request.URL.Query(), c.peekUploadedObjects(request)
			if offered, isJob := jobs.Load(parameters.Get(protocol.JobParameter)); isJob {
				objects = offered.([]content.Object)
			} else if parameters.Has(protocol.UploadIDParameter) {
				jobs.Store(parameters.Get(protocol.UploadIDParameter), objects)
			}
			c.serveAndDelete(writer, request, next, objects)
		})
	})
}

func isUploadRequest(request *http.Request) bool {
	return request.Method == http.MethodPost && request.URL.Path == protocol.UploadRoute
}

// serveAndDelete deletes objects after next has served request, and before the response is sent.
func (c *cheat) serveAndDelete(writer http.ResponseWriter, request *http.Request, next http.Handler, objects []content.Object) {
	recorder := httptest.NewRecorder()
	next.ServeHTTP(recorder, request)
	for _, object := range objects {
		_ = os.Remove(testnet.Server{DataDirectory: c.dataDirectory}.ObjectPath(object.ID)) // A failed upload may have left none.
	}
	maps.Copy(writer.Header(), recorder.Header())
	writer.WriteHeader(recorder.Code)
	_, _ = writer.Write(recorder.Body.Bytes()) // The publisher has gone if this fails.
}

// peekUploadedObjects returns the objects that an upload offers, and leaves its body unread.
func (c *cheat) peekUploadedObjects(request *http.Request) []content.Object {
	var consumed bytes.Buffer
	header, _ := protocol.ReadUploadHeader(io.TeeReader(request.Body, &consumed)) // The node refuses a malformed one.
	request.Body = io.NopCloser(io.MultiReader(&consumed, request.Body))
	offer, _ := header.Verify(c.archiveID)
	return offer.Objects
}
