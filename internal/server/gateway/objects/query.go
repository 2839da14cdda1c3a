package objects

import (
	"net/http"
	"net/url"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// ServeQuery passes a lookup or a probe to Fallback without leaving the server's own connection loop,
// so that a client sends those and its reads over the same connections.
func (h *Handler) ServeQuery(r *httpserver.Request, _ string) error {
	forwarded := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: r.Path, RawQuery: r.RawQuery}, Header: http.Header{}, Body: http.NoBody}
	response := &bufferedResponse{header: http.Header{}, status: http.StatusOK}
	h.Fallback.ServeHTTP(response, forwarded.WithContext(r.Context))
	body, err := r.Socket.RetainBody(response.body)
	if err != nil {
		return err
	}
	defer body.Release()
	response.body = nil
	addSuspects(r, h.FormatSuspects)
	if response.status == http.StatusOK && body.File == nil && h.relayAfterAnswer(r, body.Data) {
		return nil
	}
	delete(response.header, "Content-Length")
	for name, values := range response.header {
		r.AddHeader(name, values[0])
	}
	r.WriteHeader(response.status, body.Length)
	if !r.IsHead {
		_ = r.SendBody(&body) // The server closes a broken connection.
	}
	return nil
}

// bufferedResponse is an [http.ResponseWriter] that keeps the response.
type bufferedResponse struct {
	header http.Header
	status int
	body   []byte
}

func (b *bufferedResponse) Header() http.Header    { return b.header }
func (b *bufferedResponse) WriteHeader(status int) { b.status = status }

func (b *bufferedResponse) Write(data []byte) (int, error) {
	b.body = append(b.body, data...)
	return len(data), nil
}

// maxRelayWait is the predicted wait from which a reader is faster with a request to another server.
const maxRelayWait = 20 * time.Millisecond

// relayAfterAnswer sends encodedAnswer and then the file that it offers, if r asks for that and an
// object read would be admitted at once. If it reports false, it has sent nothing.
func (h *Handler) relayAfterAnswer(r *httpserver.Request, encodedAnswer []byte) bool {
	maxFetchBytes, isRequested := protocol.ParseRelayParameters(r.RawQuery)
	if !isRequested || r.IsHead || h.Replica == nil {
		return false
	}
	file, ok := h.findOfferedFile(encodedAnswer)
	if !ok {
		return false
	}
	object, link := file.Object, h.Replica.DescribeLink()
	response := spanResponse{file: file, span: content.Span{Length: object.Size}, prefix: encodedAnswer}
	read := schedule.PieceRead{Object: object.ID, ByteCount: object.Size, Region: link.Region}
	response.mayFetch = h.demand.RecordRead(time.Now(), read, link.LinkMbit) > 0 || object.Size <= maxFetchBytes
	if !response.mayFetch && !h.hasSpan(object, response.span) {
		return false
	}
	isAdmitted := r.TryReadmit(bandwidth.Response{
		SizeBytes: int64(len(encodedAnswer)) + object.Size, DiskWait: h.disk.predictWait(h.Reader, object, response.span), IsFile: true, MaxWait: maxRelayWait,
	})
	return isAdmitted && h.sendIntactSpan(r, response) == nil
}

// findOfferedFile returns the file that encodedAnswer offers, if it is still live and not blocked.
func (h *Handler) findOfferedFile(encodedAnswer []byte) (lookup.File, bool) {
	answer, err := protocol.ParseAnswer(encodedAnswer)
	if err != nil || answer.Routing == nil || answer.Routing.Relay == nil {
		return lookup.File{}, false
	}
	offer := answer.Routing.Relay
	file, _, err := h.Replica.ResolveLocally(lookup.Reference{Path: offer.Path, Epoch: lookup.LatestEpoch})
	return file, err == nil && file.Object.ID == offer.ObjectID && h.Reader.CheckBlocked(file) == nil
}
