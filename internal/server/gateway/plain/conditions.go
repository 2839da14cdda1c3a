package plain

import (
	"errors"
	"math"
	"net/http"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// maxRangeCount is the number of ranges above which Range is ignored.
const maxRangeCount = 256

// evaluatePreconditions follows RFC 9110, section 13.2.2. It returns 412, 304,
// or 200 if the request proceeds.
func evaluatePreconditions(r *Request, entityTag string, date versionDate) int {
	if tags := r.GetHeader("If-Match"); tags != "" {
		if !containsEntityTag(tags, entityTag, false) {
			return http.StatusPreconditionFailed
		}
	} else if limit, ok := parseDate(r.GetHeader("If-Unmodified-Since")); ok && date.isKnown() && date.unixSeconds > limit {
		return http.StatusPreconditionFailed
	}
	if tags := r.GetHeader("If-None-Match"); tags != "" {
		if containsEntityTag(tags, entityTag, true) {
			return http.StatusNotModified
		}
	} else if limit, ok := parseDate(r.GetHeader("If-Modified-Since")); ok && date.isCurrentCopy(r, limit) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

// evaluateIfRange reports whether the client's partial copy is of this version: RFC 9110, section 13.1.5.
func evaluateIfRange(r *Request, entityTag string, date versionDate) bool {
	field := r.GetHeader("If-Range")
	copyUnix, isDate := parseDate(field)
	return field == "" || isSameEntityTag(field, entityTag) || (isDate && date.isExactly(copyUnix))
}

// AnswerPreconditions answers 304 or 412 for a generated document, which has no validator, and
// reports whether it did.
func (r *Request) AnswerPreconditions() bool {
	status := evaluatePreconditions(r, "", versionDate{})
	switch status {
	case http.StatusNotModified:
		AddCacheControl(r, false)
		r.WriteHeader(status, -1)
	case http.StatusPreconditionFailed:
		r.WriteText(status, "precondition failed: the document has no entity tag")
	}
	return status != http.StatusOK
}

func containsEntityTag(list, entityTag string, acceptWeak bool) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		candidate = strings.TrimSpace(candidate)
		if acceptWeak {
			candidate = strings.TrimPrefix(candidate, "W/")
		}
		if isSameEntityTag(candidate, entityTag) || list == "*" {
			return true
		}
	}
	return false
}

// isSameEntityTag also accepts candidate without quotes, as S3 does.
func isSameEntityTag(candidate, entityTag string) bool {
	return candidate != "" && (candidate == entityTag || candidate == strings.Trim(entityTag, `"`))
}

func parseDate(text string) (unixSeconds int64, ok bool) {
	if text == "" {
		return 0, false
	}
	date, err := http.ParseTime(text)
	return date.Unix(), err == nil
}

// parseRanges follows RFC 9110, section 14. It returns no ranges if the field is
// to be ignored: an unknown unit, invalid syntax, an empty file, or ranges that
// are too many or add up to more than the file.
func parseRanges(field string, size int64) (ranges []content.Span, isSatisfiable bool) {
	unit, list, _ := strings.Cut(field, "=")
	if !strings.EqualFold(unit, "bytes") || size == 0 {
		return nil, true
	}
	specifierCount, totalLength := 0, int64(0)
	for specifier := range strings.SplitSeq(list, ",") {
		specifier = strings.TrimSpace(specifier)
		if specifier == "" {
			continue
		}
		selected, ok := parseRange(specifier, size)
		if selected.Length > 0 {
			ranges = append(ranges, selected)
			totalLength += selected.Length
		}
		specifierCount++
		if !ok || specifierCount > maxRangeCount || totalLength > size {
			return nil, true
		}
	}
	return ranges, len(ranges) > 0 || specifierCount == 0
}

// parseRange returns an empty range for a valid specifier that is unsatisfiable.
func parseRange(specifier string, size int64) (selected content.Span, isValid bool) {
	firstText, lastText, hasDash := strings.Cut(specifier, "-")
	first, isFirstValid := parsePosition(firstText)
	last, isLastValid := parsePosition(lastText)
	switch {
	case firstText == "" && isLastValid:
		return content.Span{Offset: size - min(last, size), Length: min(last, size)}, true
	case !hasDash || !isFirstValid || (lastText != "" && (!isLastValid || last < first)):
		return content.Span{}, false
	case first >= size:
		return content.Span{}, true
	case lastText == "":
		last = size - 1
	}
	return content.Span{Offset: first, Length: min(last, size-1) - first + 1}, true
}

// parsePosition parses digits, and saturates instead of overflowing.
func parsePosition(text string) (int64, bool) {
	position, err := strconv.ParseUint(text, 10, 63)
	if errors.Is(err, strconv.ErrRange) {
		return math.MaxInt64, true
	}
	return int64(position), err == nil
}
