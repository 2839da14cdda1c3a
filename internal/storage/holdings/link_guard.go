package holdings

import (
	"fmt"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// linkGuard knows whether an object's name can be a link into an adopted tree, and decides which links are served.
type linkGuard struct {
	*environment

	// isAdopting holds repairs back until the adopted trees were read, to avoid second copies.
	isAdopting atomic.Bool
	// mayHaveStaleLinks is set from a change of the adopted directories until a walk has succeeded.
	mayHaveStaleLinks atomic.Bool
	adoptTrigger      trigger
}

// mayHaveLinks reports whether an object's name can be a link into an adopted tree.
func (g *linkGuard) mayHaveLinks() bool {
	return len(g.config.AdoptDirectories) > 0 || g.isAdopting.Load() || g.mayHaveStaleLinks.Load()
}

// IsAdopting reports whether the first walk of the adopted directories has yet to end.
func (g *linkGuard) IsAdopting() bool { return g.isAdopting.Load() }

// checkAdopted refuses an adopted file that the archive does not have, or that has become a link
// out of its tree: readers get its bytes unverified, and they may be private.
func (g *linkGuard) checkAdopted(id content.ID, reader *objectstore.Reader) error {
	if _, isKnown, err := g.config.Ledger.LookupID(id); err != nil {
		return err
	} else if !isKnown {
		return fmt.Errorf("open object %s: the adopted file is not in the archive: %w", id, objectstore.ErrNotFound)
	}
	if !reader.IsInside(g.config.AdoptDirectories) {
		g.adoptTrigger.fire()
		return fmt.Errorf("open object %s: its link leads out of the adopted directories: %w", id, objectstore.ErrNotFound)
	}
	return nil
}
