package plain

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// maxRememberedDates bounds the replaced paths whose versions need not be scanned again.
const maxRememberedDates = 1024

// versionDate is the Last-Modified of one version of a path: its published modification time, or just
// after the date of the version before it if that is not earlier. Dates therefore increase with each
// version and are equal on all servers, which makes them strong validators. See journal/http-dates.md.
type versionDate struct {
	// addedEpoch is 0 if there is no date.
	addedEpoch    uint64
	unixSeconds   int64
	isReplacement bool
	// isReplaced is set if a later or a lost version may exist. Only a conditional request finds that out.
	isReplaced bool
	// isUploadTime is set if unixSeconds is the result of computeS3Date, which two versions may share.
	isUploadTime bool
}

// computeS3Date returns the LastModified of S3: the time of the upload, which clients compare with that of
// their download. A version from before format 4 has only date. s5cmd omits a key whose date is in the future.
func computeS3Date(file lookup.File, date versionDate, now time.Time) int64 {
	return min(cmp.Or(file.AddedUnix, date.unixSeconds), now.Unix())
}

// FindS3Date returns the LastModified of a listed file.
func (h *Files) FindS3Date(ctx context.Context, file lookup.File) (_ time.Time, err error) {
	var date versionDate
	if file.AddedUnix == 0 { // Only then does the S3 date depend on earlier versions.
		date, err = h.findDate(ctx, file, lookup.ByPath)
	}
	return time.Unix(computeS3Date(file, date, time.Now()), 0).UTC(), err
}

func (d versionDate) isKnown() bool { return d.addedEpoch != 0 }

// computeNext returns the date of the version that follows d, which is zero before the first.
func (d versionDate) computeNext(version lookup.File) versionDate {
	isReplacement := d.addedEpoch != 0
	return versionDate{
		addedEpoch:    version.AddedEpoch,
		unixSeconds:   manifest.ComputeVersionDate(version.ModifiedUnix, d.unixSeconds, isReplacement),
		isReplacement: isReplacement,
	}
}

// findDate returns the zero value for a hash, which names no version.
func (h *Files) findDate(ctx context.Context, file lookup.File, kind lookup.ReferenceKind) (versionDate, error) {
	if kind != lookup.ByPath {
		return versionDate{}, nil
	}
	remembered, _ := h.dates.Get(file.Path)
	date := remembered
	switch {
	case remembered.addedEpoch == file.AddedEpoch:
		return remembered, nil
	case remembered.addedEpoch > file.AddedEpoch, membership.GetGeneration(remembered.addedEpoch) != membership.GetGeneration(file.AddedEpoch):
		date = versionDate{} // A recovery may have lost the remembered version.
	}
	err := h.Catalog.ScanVersions(ctx, file, date.addedEpoch, func(version lookup.File) { date = date.computeNext(version) })
	if err != nil {
		return date, err
	}
	if date.addedEpoch != file.AddedEpoch {
		return date, publicerror.Errorf("the versions of path=%q up to epoch=%d are not known yet", file.Path, file.AddedEpoch)
	}
	if date.isReplacement && date.addedEpoch > remembered.addedEpoch {
		h.dates.Add(strings.Clone(file.Path), date) // The path may be part of a larger request.
	}
	return date, nil
}

// mayHaveOtherVersions reports whether the path of file may have a later version, or one that a recovery has lost.
func (h *Files) mayHaveOtherVersions(r *Request, file lookup.File) bool {
	epoch, isConfirmed, err := h.Catalog.ConfirmEpoch(r.Context, file.AddedEpoch)
	if err != nil || !isConfirmed || membership.GetGeneration(epoch) > 0 {
		return true
	}
	if !r.isPinned {
		return false
	}
	latest, err := h.Catalog.Resolve(r.Context, lookup.Reference{Path: file.Path, Epoch: lookup.LatestEpoch})
	return err != nil || latest.AddedEpoch != file.AddedEpoch
}

// isCurrentCopy reports whether a client's copy with this time can only be of d's version. A later
// time is that of a download, which may have been of any other version, or interrupted. wget compares
// the size of its copy only after a 200.
func (d versionDate) isCurrentCopy(r *Request, copyUnix int64) bool {
	return d.isExactly(copyUnix) || (d.isKnown() && copyUnix >= d.unixSeconds && d.isOnlyVersion() && !r.isWget)
}

// isExactly reports whether copyUnix is the date of d's version and of no other.
func (d versionDate) isExactly(copyUnix int64) bool {
	return d.isKnown() && copyUnix == d.unixSeconds && !d.isUploadTime
}

func (d versionDate) isOnlyVersion() bool { return !d.isReplacement && !d.isReplaced }

// formatLastModified returns the field for a response with a body, or "" to omit it.
func (d versionDate) formatLastModified(r *Request) string {
	if d.isUploadTime {
		return time.Unix(d.unixSeconds, 0).UTC().Format(http.TimeFormat)
	}
	// RFC 9110, section 8.8.2.1, forbids a date in the future.
	unixSeconds := min(d.unixSeconds, r.GetDate().Unix())
	// curl -z and wget -N discard a response whose date is not after that of their copy. wget does so only
	// at an equal size, and otherwise needs the date for its new copy.
	copyUnix, hasCopy := parseDate(r.GetHeader("If-Modified-Since"))
	if !d.isKnown() || (hasCopy && unixSeconds <= copyUnix && (!d.isOnlyVersion() || !r.isWget)) {
		return ""
	}
	return time.Unix(unixSeconds, 0).UTC().Format(http.TimeFormat)
}
