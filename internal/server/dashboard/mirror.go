package dashboard

import (
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// mirrorDetail is the page of one mirror, and its section on the page of exclusions.
type mirrorDetail struct {
	serverRow
	// TrustedURL is the public URL if the mirror is verified and the URL is valid.
	TrustedURL string
	// Since is when the mirror became, or ceased to be, verified. With MayBeEarlier, it may have been earlier.
	Since time.Time
	// Explanation and the evidence's URLs are empty unless this server holds valid evidence.
	Explanation, EvidenceLink, EvidenceURL string
	// These are set only on the mirror's own page.
	Availability availability
	Events       []report.Event
}

func (d *dashboard) newMirrorDetail(current *page, status *audit.ServerStatus) mirrorDetail {
	detail := mirrorDetail{serverRow: newServerRow(current, status), Since: status.UnverifiedSince}
	if status.State == audit.Verified {
		detail.Since = status.VerifiedSince
		detail.TrustedURL, _ = trustfile.ParseServerURL(status.PublicURL) // An invalid URL is shown as text.
	}
	if found, ok := d.config.Evidence(status.Key); ok && status.State == audit.Excluded {
		if finding, err := found.Verify(current.Status.ArchiveID); err == nil {
			route := "/v1/evidence/" + status.Key.String()
			detail.Explanation, detail.EvidenceLink, detail.EvidenceURL = finding.Explanation, current.Base+route, current.PublicURL+route
			if !mayBeTrusted(audit.State(current.Status.Server.State)) && current.DownloadURL != "" {
				detail.EvidenceLink, detail.EvidenceURL = current.DownloadURL+route, current.DownloadURL+route
			}
		}
	}
	return detail
}

func (d *dashboard) buildMirror(current *page, query url.Values) error {
	key, err := signing.ParsePublicKey(query.Get("id"))
	if err != nil {
		return pageError{err, http.StatusBadRequest}
	}
	status := current.snapshot.Find(key)
	if status == nil {
		return pageError{fmt.Errorf("the archive has no mirror with id=%s", key), http.StatusNotFound}
	}
	detail := d.newMirrorDetail(current, status)
	detail.Availability = measureAvailability(current.history.BuildTimeline(key), current.Now)
	detail.Events, _ = selectEvents(current.history, 0, maxMirrorEventCount, func(event report.Event) bool { return event.Server.ID == key })
	current.Template, current.Title, current.Data = "mirror", detail.Name, detail
	return nil
}

func (d *dashboard) buildExclusions(current *page, _ url.Values) error {
	var details []mirrorDetail
	for _, status := range current.snapshot.Servers {
		if status.State == audit.Excluded {
			details = append(details, d.newMirrorDetail(current, status))
		}
	}
	current.Template, current.Title, current.Data = "exclusions", "Exclusions", details
	return nil
}
