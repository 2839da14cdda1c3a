package gossip

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	neighborCount = 12
	// minExternalCount is the least number of neighbors from other operators.
	minExternalCount = 2
	// drawLifetimeRounds is the number of exchange intervals between an operator's draws. It
	// brings in a fresh operator about every eighth exchange.
	drawLifetimeRounds = 200
	// subscriptionRounds is the number of exchange intervals for which a caller gets pushes.
	subscriptionRounds        = 3 * neighborCount
	maxSubscribersPerOperator = 4
	maxSiblingSubscribers     = 2 * neighborCount
	minWeightCap              = 4
)

// neighborChooser draws neighbors from private randomness. The draw is a function of the
// reachable servers, not of the order in which they appeared, so no peer can work its way in.
type neighborChooser struct {
	self        signing.PublicKey
	seed        maphash.Seed
	isReachable func(signing.PublicKey) bool
}

func (c neighborChooser) hash(values ...uint64) uint64 {
	var padded [3]uint64
	copy(padded[:], values)
	return maphash.Comparable(c.seed, padded)
}

// choose returns up to neighborCount reachable servers, from distinct prefixes where possible.
//
// An operator is drawn in proportion to its server count, which evens out the load, but
// capped at twice the median, which bounds its influence. The servers of an operator above
// the cap take the remaining neighbors from among themselves, so that it also draws no more
// from the mesh than it serves.
func (c neighborChooser) choose(members *membership.Membership, round uint64, isExcluded func(serverIndex int) bool) []signing.PublicKey {
	type draw struct {
		operatorIndex int
		key           uint64
		cost          float64
	}
	weightCap, prefixSizes := measureOperators(members)
	var draws []draw
	var siblings []signing.PublicKey
	externalCount := neighborCount
	selfIndex, isMember := members.FindServer(c.self)
	for index, operator := range members.Operators {
		servers := members.ActiveServers(index)
		window := (round + c.hash(uint64(index))%drawLifetimeRounds) / drawLifetimeRounds
		key := c.hash(uint64(index), window, 1)
		if isMember && index == members.Servers[selfIndex].OperatorIndex {
			siblings = c.chooseServers(members, servers, key, neighborCount, isExcluded)
			externalCount = max(minExternalCount, neighborCount*weightCap/max(weightCap, len(servers)))
		} else if len(servers) > 0 {
			weight := float64(min(len(servers), weightCap)) / float64(prefixSizes[operator.Prefix])
			draws = append(draws, draw{index, key, float64(key) / weight})
		}
	}
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.cost, b.cost) })
	externalCount = max(externalCount, neighborCount-len(siblings))
	var external, duplicates []signing.PublicKey
	usedPrefixes := map[string]bool{}
	for _, drawn := range draws {
		prefix := members.Operators[drawn.operatorIndex].Prefix
		if len(external) == externalCount {
			break
		}
		chosen := c.chooseServers(members, members.ActiveServers(drawn.operatorIndex), drawn.key, 1, isExcluded)
		if usedPrefixes[prefix] {
			duplicates = append(duplicates, chosen...)
		} else {
			external, usedPrefixes[prefix] = append(external, chosen...), len(chosen) > 0
		}
	}
	external = append(external, duplicates...)
	neighbors := append(external[:min(len(external), externalCount)], siblings...)
	return neighbors[:min(len(neighbors), neighborCount)]
}

// chooseServers returns up to count reachable servers. It tries them at random indexes first,
// then in order, so its cost does not grow with the operator's size while most are reachable.
func (c neighborChooser) chooseServers(members *membership.Membership, servers []int, key uint64, count int, isExcluded func(int) bool) []signing.PublicKey {
	var chosen []signing.PublicKey
	for attempt := 0; len(chosen) < min(count, len(servers)) && attempt < 2*count+len(servers); attempt++ {
		position := c.hash(key, uint64(min(attempt, 2*count)), 2)>>1 + uint64(max(0, attempt-2*count))
		index := servers[position%uint64(len(servers))]
		server := members.Servers[index].Key
		if server != c.self && !isExcluded(index) && !slices.Contains(chosen, server) && c.isReachable(server) {
			chosen = append(chosen, server)
		}
	}
	return chosen
}

// measureOperators returns the cap on an operator's weight, and the number of storing
// operators in each prefix.
func measureOperators(members *membership.Membership) (weightCap int, prefixSizes map[string]int) {
	prefixSizes = make(map[string]int, len(members.Operators))
	var serverCounts []int
	for index, operator := range members.Operators {
		if serverCount := len(members.ActiveServers(index)); serverCount > 0 {
			prefixSizes[operator.Prefix]++
			if prefixSizes[operator.Prefix] == 1 {
				serverCounts = append(serverCounts, serverCount)
			}
		}
	}
	if len(serverCounts) == 0 {
		return minWeightCap, prefixSizes
	}
	slices.Sort(serverCounts)
	return max(minWeightCap, 2*serverCounts[(len(serverCounts)-1)/2]), prefixSizes
}

// peerSet holds the neighbors that this node chose, and the subscribers that chose it.
type peerSet struct {
	mutex       sync.Mutex
	neighbors   map[signing.PublicKey]time.Time // The start of the latest exchange.
	subscribers map[int][]subscriber            // By operator index, oldest first.
}

type subscriber struct {
	key       signing.PublicKey
	expiresAt time.Time
}

func (p *peerSet) setNeighbors(keys []signing.PublicKey) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	neighbors := make(map[signing.PublicKey]time.Time, len(keys))
	for _, key := range keys {
		neighbors[key] = p.neighbors[key]
	}
	p.neighbors = neighbors
}

// takeTurn returns the neighbor whose latest exchange is the oldest.
func (p *peerSet) takeTurn() (next signing.PublicKey, found bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for key, exchangedAt := range p.neighbors {
		if !found || exchangedAt.Before(p.neighbors[next]) {
			next, found = key, true
		}
	}
	if found {
		p.neighbors[next] = time.Now()
	}
	return next, found
}

func (p *peerSet) subscribe(key signing.PublicKey, operatorIndex, limit int, lifetime time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	subscribers := slices.DeleteFunc(p.subscribers[operatorIndex], func(s subscriber) bool { return s.key == key })
	subscribers = append(subscribers, subscriber{key, time.Now().Add(lifetime)})
	p.subscribers[operatorIndex] = slices.Delete(subscribers, 0, max(0, len(subscribers)-limit))
}

// sample returns up to count peers at random. Half are neighbors, since anyone may subscribe.
func (p *peerSet) sample(count int) []signing.PublicKey {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peers := slices.Collect(maps.Keys(p.neighbors))
	shuffleKeys(peers)
	now, reservedCount := time.Now(), min(len(peers), count/2)
	for operatorIndex, subscribers := range p.subscribers {
		subscribers = slices.DeleteFunc(subscribers, func(s subscriber) bool { return now.After(s.expiresAt) })
		if len(subscribers) == 0 {
			delete(p.subscribers, operatorIndex)
			continue
		}
		p.subscribers[operatorIndex] = subscribers
		for _, s := range subscribers {
			if _, isNeighbor := p.neighbors[s.key]; !isNeighbor {
				peers = append(peers, s.key)
			}
		}
	}
	shuffleKeys(peers[reservedCount:])
	return peers[:min(len(peers), count)]
}

func shuffleKeys(keys []signing.PublicKey) {
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
}
