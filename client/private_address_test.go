package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestMirrorOfAPublicArchiveCannotNameAPrivateHost(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	privateService := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		http.Error(writer, "private text", http.StatusForbidden)
	}))
	defer privateService.Close()
	mesh := apitest.Start(t, 1)
	mesh.Publish(map[string][]byte{"file": []byte("data")})
	mesh.Servers[0].SetFault(rewriteAnswer(func(answer *protocol.Answer) {
		answer.HolderMap = nil
		for index := range answer.Mirrors {
			answer.Mirrors[index].URL = privateService.URL
		}
	}))
	archive, err := trustfile.Load(mesh.ArchiveFile)
	if err != nil {
		t.Fatal(err)
	}
	archive.ServerURLs, archive.ServerRegions = []string{"http://public..invalid"}, nil // The empty label prevents a DNS query.
	if err := archive.Save(mesh.ArchiveFile); err != nil {
		t.Fatal(err)
	}
	reader := openReader(t, mesh, client.Options{ServerURL: mesh.Servers[0].URL})
	checkRead(t, reader, "file", []byte("data"))
	if requestCount.Load() != 0 {
		t.Errorf("a host outside the archive received requestCount=%d", requestCount.Load())
	}
}
