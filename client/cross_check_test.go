package client_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestAnotherSeedRefutesAFalseConfirmation(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	oldEpoch := mesh.Publish(map[string][]byte{"replaced": []byte("old"), "retired": []byte("withdrawn")})
	liar := mesh.Servers[0]
	liar.CutOff() // It still claims a confirmation of its epoch.
	mesh.Publish(map[string][]byte{"replaced": []byte("new")})
	mesh.Source.Retire("obsolete", "retired")
	for _, server := range mesh.Servers[1:] {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			time.Sleep(100 * time.Millisecond) // The liar answers first.
			honest.ServeHTTP(writer, request)
		})
	}
	options := client.Options{ServerURL: liar.URL}

	t.Run("replaced path", func(t *testing.T) {
		if file, err := openReader(t, mesh, options).Resolve(t.Context(), "replaced", 0); err != nil || file.AddedEpoch == oldEpoch {
			t.Errorf("Resolve = %+v, %v; expected the version after epoch=%d", file, err, oldEpoch)
		}
	})
	for name, epoch := range map[string]uint64{"retired path": 0, "retired version of a past epoch": oldEpoch} {
		t.Run(name, func(t *testing.T) {
			if file, err := openReader(t, mesh, options).Resolve(t.Context(), "retired", epoch); !errors.Is(err, client.ErrRetired) && file.RetiredEpoch == 0 {
				t.Errorf("Resolve = %+v, %v; expected a retirement", file, err)
			}
		})
	}
}
