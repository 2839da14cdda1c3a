package protocol

import (
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// AnswerLengthHeader is present if the proof and the bytes of [Routing.Relay] follow the answer. It
// carries the length of the answer.
const AnswerLengthHeader = "Mirrormesh-Answer-Length"

const relayPrefix = RoutingParameter + "&relay="

// RelayOffer names the file whose bytes a verified server may send after its answer.
type RelayOffer struct {
	_        struct{} `cbor:",toarray"`
	ServerID signing.PublicKey
	Path     string
	ObjectID signing.Hash
}

// FormatRelayParameters returns the query string of [SmallQueryRoute] that asks for [Answer.Routing]
// and for the file's bytes. A server that lacks them fetches a file of up to maxFetchBytes.
func FormatRelayParameters(maxFetchBytes int64) string {
	return relayPrefix + strconv.FormatInt(maxFetchBytes, 10)
}

// ParseRelayParameters is the inverse of [FormatRelayParameters]. ok is false for any other rawQuery.
func ParseRelayParameters(rawQuery string) (maxFetchBytes int64, ok bool) {
	text, ok := strings.CutPrefix(rawQuery, relayPrefix)
	if !ok {
		return 0, false
	}
	maxFetchBytes, err := strconv.ParseInt(text, 10, 64)
	return maxFetchBytes, err == nil
}
