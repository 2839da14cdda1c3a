package client_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestWalkOfAPastEpochReportsRetirementsAfterTheSavedCheckpoint(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	citedEpoch := mesh.Publish(map[string][]byte{"data/file": []byte("withdrawn")})
	options := client.Options{StateDirectory: t.TempDir(), ServerURL: mesh.Servers[0].URL}
	checkRead(t, openReader(t, mesh, options), "data/file", []byte("withdrawn"))
	isolateServers(mesh.Servers[0])
	mesh.Source.Retire("obsolete", "data/file")
	files := collectValues(t, openReader(t, mesh, options).Walk(t.Context(), "data", citedEpoch))
	if len(files) != 1 || files[0].RetiredEpoch != citedEpoch+1 {
		t.Errorf("files=%+v, expected one with RetiredEpoch=%d", files, citedEpoch+1)
	}
}

func TestReadFileChecksAnIsolatedHolderForARetirement(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	citedEpoch := mesh.Publish(map[string][]byte{"data/kept": []byte("results"), "data/retired": []byte("withdrawn")})
	reader := openReader(t, mesh, client.Options{})
	files := collectValues(t, reader.Walk(t.Context(), "data", citedEpoch))
	isolateServers(mesh.Servers[0])
	mesh.Source.Retire("obsolete", "data/retired")
	for _, server := range mesh.Servers[1:] {
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
			if apitest.IsObjectRequest(request) {
				writer.WriteHeader(http.StatusNotFound)
				return
			}
			honest.ServeHTTP(writer, request)
		})
	}
	reader.ExpireCertificate()
	var retired, kept bytes.Buffer
	if result, err := reader.ReadFile(t.Context(), files[1], client.ReadOptions{}, &retired); (!errors.Is(err, client.ErrRetired) || retired.Len() > 0) && !result.File.IsUnconfirmed {
		t.Errorf("ReadFile of the retired file = %q, %v; expected ErrRetired or a mark", &retired, err)
	}
	if _, err := reader.ReadFile(t.Context(), files[0], client.ReadOptions{}, &kept); err != nil || kept.String() != "results" {
		t.Errorf("ReadFile of the kept file = %q, %v", &kept, err)
	}
}

func TestPastEpochIsListedWithoutAConfirmation(t *testing.T) {
	t.Parallel()
	mesh := apitest.Start(t, 4)
	citedEpoch := mesh.Publish(map[string][]byte{"data/file": {1}})
	options := client.Options{StateDirectory: t.TempDir()}
	checkRead(t, openReader(t, mesh, options), "data/file", []byte{1})
	isolateServers(mesh.Servers...)
	reader := openReader(t, mesh, options)
	if files := collectValues(t, reader.Walk(t.Context(), "data", citedEpoch)); len(files) != 1 || !reader.Epoch().IsUnconfirmed {
		t.Errorf("files=%+v epoch=%+v, expected one file and an unconfirmed epoch", files, reader.Epoch())
	}
	if err := findError(reader.Walk(t.Context(), "absent", citedEpoch)); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("Walk of an absent directory: err=%v, expected ErrNotFound", err)
	}
}
