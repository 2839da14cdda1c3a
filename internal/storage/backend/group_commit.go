package backend

import (
	"sync"
	"sync/atomic"
)

// groupCommit lets concurrent writers share one sync of their volume. The zero value is usable.
type groupCommit struct {
	// smallPathCount totals the paths of the running syncs that have fewer than wholeSyncPathCount each.
	smallPathCount atomic.Int64
	// openCount numbers the descriptors of the volume.
	openCount atomic.Uint64
	// running is held during a sync.
	running sync.Mutex

	mutex sync.Mutex
	// next is the round that has not started, or nil.
	next *syncRound
}

// volumeDescriptor reports each write that has failed since it was opened, and so those of every writer with a higher number.
type volumeDescriptor struct {
	File
	number uint64
}

type syncRound struct {
	// oldest is the descriptor with the lowest number among the round's writers, all of which get its error.
	oldest *volumeDescriptor
	run    func() error
}

// sync returns the result of a sync of the volume that has started during the call. volume has reported no error yet.
func (g *groupCommit) sync(volume *volumeDescriptor) error {
	g.mutex.Lock()
	round := g.next
	if round == nil {
		round = &syncRound{oldest: volume}
		round.run = sync.OnceValue(func() error {
			g.running.Lock()
			defer g.running.Unlock()
			g.mutex.Lock()
			g.next = nil
			g.mutex.Unlock()
			return round.oldest.Sync()
		})
		g.next = round
	} else if volume.number < round.oldest.number {
		round.oldest = volume
	}
	g.mutex.Unlock()
	return round.run()
}
