package namespaces

import (
	"math/bits"
	"net/netip"
	"sync"
	"time"
)

const (
	// offloadHeaderBytes precede each packet. With them, up to 64 KiB of TCP segments are one packet here.
	offloadHeaderBytes = 10
	ipv4HeaderBytes    = 20
	maxPacketBits      = 17
)

// packetPools is indexed by the binary logarithm of a packet's capacity.
var packetPools [maxPacketBits + 1]sync.Pool

type packet struct {
	data        []byte
	destination *attachment
	// dueAt is when it leaves its current link.
	dueAt time.Time
}

func copyPacket(data []byte) *packet {
	sizeClass := bits.Len(uint(len(data) - 1))
	copied, ok := packetPools[sizeClass].Get().(*packet)
	if !ok {
		copied = &packet{data: make([]byte, 1<<sizeClass)}
	}
	copied.data = append(copied.data[:0], data...)
	return copied
}

func (p *packet) release() { packetPools[bits.Len(uint(cap(p.data)-1))].Put(p) }

// parseDestination returns the zero address unless data is an IPv4 packet.
func parseDestination(data []byte) netip.Addr {
	const end = offloadHeaderBytes + ipv4HeaderBytes
	if len(data) < end || data[offloadHeaderBytes]>>4 != 4 {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte(data[end-4 : end]))
}
