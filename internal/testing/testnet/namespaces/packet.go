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
	maxPacketBytes     = offloadHeaderBytes + 1<<16
	// maxCopiedBytes is the size up to which a packet moves to a smaller buffer than the one that it was read into.
	maxCopiedBytes = 8 << 10
)

// packetPools is indexed by the result of getSizeClass.
var packetPools [18]sync.Pool

type packet struct {
	data        []byte
	destination *attachment
	// dueAt is its arrival at the link of destination, or with hasPassedDownlink its delivery.
	dueAt             time.Duration
	hasPassedDownlink bool
	// sequence orders the packets that are due at the same time.
	sequence uint64
}

func getSizeClass(byteCount int) int { return bits.Len(uint(byteCount - 1)) }

func acquirePacket(byteCount int) *packet {
	sizeClass := getSizeClass(byteCount)
	acquired, ok := packetPools[sizeClass].Get().(*packet)
	if !ok {
		return &packet{data: make([]byte, byteCount, min(1<<sizeClass, maxPacketBytes))}
	}
	*acquired = packet{data: acquired.data[:byteCount]}
	return acquired
}

func (p *packet) release() { packetPools[getSizeClass(cap(p.data))].Put(p) }

// parseDestination returns the zero address unless data is an IPv4 packet.
func parseDestination(data []byte) netip.Addr {
	const end = offloadHeaderBytes + ipv4HeaderBytes
	if len(data) < end || data[offloadHeaderBytes]>>4 != 4 {
		return netip.Addr{}
	}
	return netip.AddrFrom4([4]byte(data[end-4 : end]))
}

// packetHeap implements [heap.Interface]. The first packet is the next that is due.
type packetHeap []*packet

func (h packetHeap) Len() int      { return len(h) }
func (h packetHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *packetHeap) Push(p any)   { *h = append(*h, p.(*packet)) }

func (h packetHeap) Less(i, j int) bool {
	return h[i].dueAt < h[j].dueAt || (h[i].dueAt == h[j].dueAt && h[i].sequence < h[j].sequence)
}

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
