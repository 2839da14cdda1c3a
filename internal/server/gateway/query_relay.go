package gateway

import (
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// maxRelayWait is the predicted wait for the link from which a reader is faster with a request to another server.
const maxRelayWait = 20 * time.Millisecond

// relayAfterAnswer sends encodedAnswer and then the file that it offers, if r asks for that and an
// object read would be admitted at once. If it reports false, it has sent nothing.
func (g *Gateway) relayAfterAnswer(r *request, encodedAnswer []byte) bool {
	maxFetchBytes, isRequested := protocol.ParseRelayParameters(r.rawQuery)
	if !isRequested || r.isHead || g.replica == nil {
		return false
	}
	file, ok := g.findOfferedFile(encodedAnswer)
	if !ok {
		return false
	}
	object, link := file.Object, g.replica.DescribeLink()
	response := spanResponse{file: file, span: content.Span{Length: object.Size}, prefix: encodedAnswer}
	read := schedule.PieceRead{Object: object.ID, ByteCount: object.Size, Region: link.Region}
	response.mayFetch = g.demand.RecordRead(time.Now(), read, link.LinkMbit) > 0 || object.Size <= maxFetchBytes
	if !response.mayFetch && !g.hasSpan(object, response.span) {
		return false
	}
	flow, predictedWait, err := g.config.Bandwidth.Admit(bandwidth.Response{SizeBytes: int64(len(encodedAnswer)) + object.Size, IsFile: true, MaxWait: maxRelayWait})
	if err != nil {
		return false
	}
	if r.paced.flow != nil {
		r.paced.flow.Cancel()
	}
	r.paced.flow, r.paced.predictedWait = flow, predictedWait
	return g.sendIntactSpan(r, response) == nil
}

// findOfferedFile returns the file that encodedAnswer offers, if it is still live and not blocked.
func (g *Gateway) findOfferedFile(encodedAnswer []byte) (File, bool) {
	answer, err := protocol.ParseAnswer(encodedAnswer)
	if err != nil || answer.Routing == nil || answer.Routing.Relay == nil {
		return File{}, false
	}
	offer := answer.Routing.Relay
	file, _, err := g.replica.ResolveLocally(Reference{Path: offer.Path, Epoch: LatestEpoch})
	return file, err == nil && file.Object.ID == offer.ObjectID && g.checkBlocked(file) == nil
}

func (r *request) addAnswerLength(encodedAnswer []byte) {
	if len(encodedAnswer) > 0 {
		r.addHeader(protocol.AnswerLengthHeader, strconv.Itoa(len(encodedAnswer)))
	}
}
