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
	isListed := map[int]bool{}
	for _, status := range d.config.Snapshot().Servers {
		if status.State != audit.Verified || isListed[status.OperatorIndex] || len(file.ServerURLs) == trustfile.SuggestedURLCount {
			continue
		}
		// One malformed URL would make the whole file invalid.
		if serverURL, err := trustfile.ParseServerURL(status.PublicURL); err == nil && serverURL != d.config.PublicURL {
			isListed[status.OperatorIndex], file.ServerURLs = true, append(file.ServerURLs, serverURL)
		}
	}
	return http.StatusOK, file.Encode(), err
}
