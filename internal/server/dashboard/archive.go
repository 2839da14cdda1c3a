package dashboard

import (
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
)

// renderArchiveFile returns an archive file for readers, with this server and verified ones of other operators.
func (d *dashboard) renderArchiveFile() (int, []byte, error) {
	chain, err := d.config.Ledger.Chain(0)
	file := trustfile.File{Genesis: d.config.Ledger.Genesis(), Chain: chain, ServerURLs: []string{d.config.PublicURL}}
	snapshot := d.config.Snapshot()
	file.AddServers(snapshot.Members, func(index int) string {
		if status := snapshot.Servers[index]; status.State == audit.Verified {
			return status.PublicURL
		}
		return ""
	})
	return http.StatusOK, file.Encode(), err
}
