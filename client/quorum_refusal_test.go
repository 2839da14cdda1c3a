package client_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestQuorumRefusalIsReportedUnlessOtherServersAccept(t *testing.T) {
	const message = "the change would stop all saving"
	for _, refusesAll := range []bool{true, false} {
		mesh, _, publisher := startWritableMesh(t, certifyChange)
		for index, server := range mesh.Servers {
			if index > 0 && !refusesAll {
				break
			}
			serveWritable := server.GetFault()
			server.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
				if request.URL.Path == protocol.ChangesRoute {
					http.Error(writer, message, http.StatusConflict)
				} else {
					serveWritable(writer, request, next)
				}
			})
		}
		_, err := publisher.Publish(t.Context(), []client.SourceFile{newSourceFile("table", storedText)}, client.PublishOptions{})
		if isReported := errors.Is(err, client.ErrUnavailable) && strings.Contains(err.Error(), message); isReported != refusesAll || isReported != (err != nil) {
			t.Errorf("refusesAll=%t: Publish = %v", refusesAll, err)
		}
	}
}
