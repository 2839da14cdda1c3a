package holdings

import (
	"io"
	"sync"
	"time"
)

// restoreParts suspends the uploads that an earlier process had begun. Each part is rewritten in
// place in the background, which restores its hash states. A request that resumes it waits for that.
func (g *ingester) restoreParts() {
	for _, part := range g.store.TakeParts() {
		if time.Since(part.ReceivedAt) > g.getOrphanRetention() {
			_ = part.File.Close() // Read-only.
			part.Delete()
			continue
		}
		incoming, output := g.newIncomingObject(part.LastValidEpoch)
		incoming.offset, incoming.suspendedAt = part.Size, part.ReceivedAt
		incoming.startEpoch = g.pins.estimatePublisherEpoch(part.LastValidEpoch)
		started := make(chan struct{})
		source := &partReader{file: part.File, prefix: io.NewSectionReader(part.File, 0, part.Size), incoming: incoming, markStarted: sync.OnceFunc(func() { close(started) })}
		go func() {
			incoming.write(part.Object, io.MultiReader(source, output), part, output)
			source.markStarted()
			_ = part.File.Close() // Read-only.
		}()
		<-started // The reservation of its space may abort suspended objects, so it cannot be one yet.
		select {
		case <-incoming.done:
			incoming.abort()
		default:
			g.suspended.suspend(part.Object, incoming)
		}
	}
}

// partReader reads prefix until incoming is stopped, and closes file at its end.
type partReader struct {
	file        io.Closer
	prefix      io.Reader
	incoming    *incomingObject
	markStarted func()
}

func (r *partReader) Read(buffer []byte) (int, error) {
	r.markStarted()
	if cause := r.incoming.stopCause.Load(); cause != nil {
		return 0, *cause
	}
	byteCount, err := r.prefix.Read(buffer)
	if err != nil {
		_ = r.file.Close() // Read-only.
	}
	return byteCount, err
}
