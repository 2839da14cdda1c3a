package protocol

import (
	"iter"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// RoutingParameter is the query string with which a request for a [Query] asks for [Answer.Routing]. It is
// not a field of the query, which a server of the first release would reject.
const RoutingParameter = "routing=1"

// Routing holds the hints that lead a reader to near and fast servers. None is authenticated.
type Routing struct {
	// Region is that of the server that answers.
	Region string `cbor:"1,keyasint,omitempty"`
	// CopyCount is the number of Caches that should share each piece of the answer's file.
	CopyCount int `cbor:"2,keyasint,omitempty"`
	// Caches are the caches of Region. They accompany Answer.Mirrors if the file is popular or large.
	Caches []Mirror `cbor:"3,keyasint,omitempty"`
	// Links has one entry for each mirror of the answer, in the order of [Answer.listMirrors].
	Links []Link `cbor:"4,keyasint,omitempty"`
	// Distances are those of the server that answers. They accompany Answer.Mirrors.
	Distances []Distance `cbor:"5,keyasint,omitempty"`
	// Relay is present only if the request has the result of [FormatRelayParameters].
	Relay *RelayOffer `cbor:"8,keyasint,omitempty"`
}

// Distance is the round trip to a region.
type Distance struct {
	_         struct{} `cbor:",toarray"`
	Region    string
	RoundTrip time.Duration
}

// Link is the region and link rate that readers should assume of a server.
type Link struct {
	_        struct{} `cbor:",toarray"`
	Region   string
	LinkMbit int
}

// listMirrors yields the mirrors of Mirrors, HolderMap, Directory and Routing.Caches.
func (a *Answer) listMirrors() iter.Seq[*Mirror] {
	var mirrors []*Mirror
	for index := range a.Mirrors {
		mirrors = append(mirrors, &a.Mirrors[index])
	}
	for index := range a.HolderMap {
		mirrors = append(mirrors, &a.HolderMap[index].Mirror)
	}
	for _, list := range [][]Mirror{a.Directory, a.Routing.Caches} {
		for index := range list {
			mirrors = append(mirrors, &list[index])
		}
	}
	return slices.Values(mirrors)
}

// SetRouting sets a.Routing, with the links of the mirrors that a and routing list.
func (a *Answer) SetRouting(routing Routing) {
	a.Routing = &routing
	for mirror := range a.listMirrors() {
		routing.Links = append(routing.Links, mirror.Link)
	}
}

// ParseAnswer decodes an answer, and sets the Link of each mirror for which it has one.
func ParseAnswer(data []byte) (Answer, error) {
	answer, err := signing.Decode[Answer](data)
	if err != nil || answer.Routing == nil {
		return answer, err
	}
	links := answer.Routing.Links
	for mirror := range answer.listMirrors() {
		if len(links) > 0 {
			mirror.Link, links = links[0], links[1:]
		}
	}
	return answer, nil
}
