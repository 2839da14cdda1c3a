package gossip

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

var errMalformedDigest = errors.New("malformed digest entry")

// digestState says what a node holds of one server.
type digestState uint8

const (
	digestEmpty   digestState = iota // No attestation.
	digestRefused                    // The node accepts none now.
	digestHeld
)

// digestEntry summarizes a node's latest attestation of one server.
type digestEntry struct {
	state       digestState
	fingerprint uint8 // Seven bits.
	sequence    uint64
}

// appendDigestEntry appends the byte 0 (empty), the byte 1 (refused), or 0x80|fingerprint
// followed by the sequence as a varint.
func appendDigestEntry(buffer []byte, entry digestEntry) []byte {
	if entry.state != digestHeld {
		return append(buffer, byte(entry.state))
	}
	return binary.AppendUvarint(append(buffer, 0x80|entry.fingerprint), entry.sequence)
}

func parseDigestEntry(data []byte) (_ digestEntry, rest []byte, _ error) {
	if len(data) > 0 && data[0] < byte(digestHeld) {
		return digestEntry{state: digestState(data[0])}, data[1:], nil
	}
	if len(data) == 0 || data[0] < 0x80 {
		return digestEntry{}, nil, errMalformedDigest
	}
	sequence, length := binary.Uvarint(data[1:])
	if length <= 0 {
		return digestEntry{}, nil, errMalformedDigest
	}
	return digestEntry{digestHeld, data[0] & 0x7f, sequence}, data[1+length:], nil
}

// peerEntry is a peer's digest entry for the server at index.
type peerEntry struct {
	index int
	digestEntry
}

// parseDigest returns the entries of the first serverCount servers. The peer's membership
// may be longer or shorter, since indexes are only ever appended.
func parseDigest(digest []byte, serverCount int) ([]peerEntry, error) {
	entries := make([]peerEntry, 0, min(serverCount, len(digest)))
	for len(digest) > 0 && len(entries) < serverCount {
		entry, rest, err := parseDigestEntry(digest)
		if err != nil {
			return nil, err
		}
		entries, digest = append(entries, peerEntry{len(entries), entry}), rest
	}
	return entries, nil
}

func appendNeededEntry(buffer []byte, entry peerEntry) []byte {
	return appendDigestEntry(binary.AppendUvarint(buffer, uint64(entry.index)), entry.digestEntry)
}

func parseNeededEntries(data []byte, serverCount int) ([]peerEntry, error) {
	var entries []peerEntry
	for len(data) > 0 {
		index, length := binary.Uvarint(data)
		if length <= 0 || index >= uint64(serverCount) || len(entries) == serverCount {
			return nil, errMalformedDigest
		}
		entry, rest, err := parseDigestEntry(data[length:])
		if err != nil {
			return nil, err
		}
		entries, data = append(entries, peerEntry{int(index), entry}), rest
	}
	return entries, nil
}

// computeFingerprint maps 128 bits of an attestation's hash to 7 bits. Two different
// attestations collide under one salt in 128, so the next exchange tells them apart.
func computeFingerprint(hash [2]uint64, salt uint64) uint8 {
	high, low := bits.Mul64(hash[0]^salt, hash[1]+bits.RotateLeft64(salt, 32))
	return uint8((high ^ low) * 0x9e3779b97f4a7c15 >> 57)
}
