package protocol

import (
	"iter"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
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

// ParseAnswer decodes an answer, and sets the Link of each mirror for which it has one. It omits the hints
// that no valid membership or attestation could produce, so that a reader can retain and resend the rest.
func ParseAnswer(data []byte) (Answer, error) {
	answer, err := signing.Decode[Answer](data)
	if err != nil {
		return answer, err
	}
	if routing := answer.Routing; routing != nil {
		links, regions := routing.Links, regionSet{}
		for mirror := range answer.listMirrors() {
			if len(links) > 0 {
				mirror.Link = Link{Region: regions.filterName(links[0].Region), LinkMbit: min(max(links[0].LinkMbit, 0), membership.MaxLinkMbit)}
				links = links[1:]
			}
		}
		routing.Region, routing.Distances = regions.filterName(routing.Region), FilterDistances(routing.Distances)
		routing.Caches = slices.DeleteFunc(routing.Caches, hasLongURL)
	}
	answer.Mirrors, answer.Directory = slices.DeleteFunc(answer.Mirrors, hasLongURL), slices.DeleteFunc(answer.Directory, hasLongURL)
	answer.HolderMap = slices.DeleteFunc(answer.HolderMap, func(server MirrorShards) bool { return hasLongURL(server.Mirror) })
	return answer, nil
}

func hasLongURL(mirror Mirror) bool { return len(mirror.URL) > attestation.MaxAddressLength }

// regionSet holds the region names of one answer.
type regionSet map[string]bool

// filterName returns name if it is valid and among the first [membership.MaxRegionCount] names, and otherwise "".
func (s regionSet) filterName(name string) string {
	if !s[name] && (len(s) >= membership.MaxRegionCount || !membership.IsRegionName(name)) {
		return ""
	}
	s[name] = true
	return name
}

// FilterDistances returns the first [membership.MaxRegionCount] distances that have a valid region name.
func FilterDistances(distances []Distance) (valid []Distance) {
	for _, distance := range distances {
		if len(valid) < membership.MaxRegionCount && membership.IsRegionName(distance.Region) {
			valid = append(valid, distance)
		}
	}
	return valid
}
