package apitest

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// RecoverFrom starts the next generation of m in backup, which has as many servers, so that the later epochs of m are lost.
// The servers of m then forward every request to those of backup.
func (m *Mesh) RecoverFrom(t testing.TB, backup *Mesh) {
	t.Helper()
	lost := m.Source.Current().Header
	record := certificate.Record{Generation: membership.GetGeneration(lost.Epoch) + 1}
	if record.Generation > 1 {
		record.Superseded = []signing.Hash{lost.RecordHash}
	}
	backup.Source.Recover(record)
	for index, server := range m.Servers {
		target, err := url.Parse(backup.Servers[index].URL)
		if err != nil {
			t.Fatal(err)
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		if backup.Network != nil {
			proxy.Transport = &http.Transport{DialContext: backup.Network.DialContext, DisableKeepAlives: true}
		}
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		server.SetFault(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			proxy.ServeHTTP(writer, request)
		})
	}
}
