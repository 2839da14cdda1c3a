package dashboard

import (
	"cmp"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
)

// renderArchiveFile returns an archive file for readers, with verified servers of other operators, and this one if it may be trusted.
func (d *dashboard) renderArchiveFile() (int, []byte, error) {
	report, statusErr := d.config.Status()
	chain, err := d.config.Ledger.Chain(0)
	file := trustfile.File{Genesis: d.config.Ledger.Genesis(), Chain: chain}
	snapshot := d.config.Snapshot()
	if mayBeTrusted(audit.State(report.Server.State)) {
		file.ServerURLs = []string{d.config.PublicURL}
	}
	file.AddServers(snapshot.Members, func(index int) string {
		if status := snapshot.Servers[index]; status.State == audit.Verified {
			return status.PublicURL
		}
		return ""
	})
	return http.StatusOK, file.Encode(), cmp.Or(statusErr, err)
}
