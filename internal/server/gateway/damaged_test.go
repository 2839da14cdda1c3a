package gateway

import (
	"errors"
	"io"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

func TestFileWithADifferentDamagedGroupOnEachHolderStaysReadable(t *testing.T) {
	for _, isQuarantined := range []bool{false, true} {
		catalog, data := newFakeCatalog(), generateData(3_000_000)
		holders := []*testServer{startServer(t, catalog), startServer(t, catalog)}
		object := publish(catalog, "file", data, holders...)
		for group := range 5 { // The read must return to a holder that has failed it.
			holders[group%2].corrupt(data, 2*group*content.GroupSize)
		}
		for _, holder := range holders {
			if !isQuarantined {
				break
			}
			if _, err := holder.Check(object.ID, io.Discard); !errors.Is(err, objectstore.ErrDamaged) {
				t.Fatalf("Check = %v, expected ErrDamaged", err)
			}
		}
		catalog.setMirrors(holders...)
		startServer(t, catalog).expectBody("/files/file", data)
	}
}
