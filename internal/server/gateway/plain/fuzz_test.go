package plain

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

func FuzzPathAndEpochQuery(f *testing.F) {
	f.Add("a//./b c/", "x=1&epoch=007")
	f.Add("a/../b", "epoch=9223372036854775808")
	f.Fuzz(func(t *testing.T, rawPath, rawQuery string) {
		if path, err := CleanPath(rawPath); err == nil && path != "" {
			for segment := range strings.SplitSeq(path, "/") {
				unescaped, err := url.PathUnescape(httpwire.EscapeSegment(segment))
				if segment == "" || segment == "." || segment == ".." || err != nil || unescaped != segment {
					t.Errorf("cleanPath(%q) has segment=%q, which unescapes to %q, %v", rawPath, segment, unescaped, err)
				}
			}
		}
		if expected, err := lookup.ParseVersion(rawQuery); err == nil {
			formatted := strings.TrimPrefix((&Request{Selected: expected}).FormatEpochQuery(), "?")
			if actual, err := lookup.ParseVersion(formatted); err != nil || actual.Epoch != expected.Epoch {
				t.Errorf("rawQuery=%q: round trip = %+v, %v, expected %+v", rawQuery, actual, err, expected)
			}
		}
	})
}

func FuzzVersionTag(f *testing.F) {
	f.Add(formatVersionTag(lookup.File{Path: "f", AddedEpoch: 1}, false))
	f.Fuzz(func(t *testing.T, text string) {
		expected, err := parseVersionTag(text)
		if err != nil {
			return
		}
		if actual, err := parseVersionTag(fmt.Sprintf("%s-%d-%s", expected.id, expected.addedEpoch, expected.pathDigest)); err != nil || *actual != *expected {
			t.Errorf("text=%q: round trip = %v, %v, expected %v", text, actual, err, expected)
		}
	})
}

func FuzzParseRanges(f *testing.F) {
	f.Add("bytes=0-5, -3,9-", int64(20))
	f.Fuzz(func(t *testing.T, field string, size int64) {
		ranges, _ := parseRanges(field, max(size, 0))
		for _, actual := range ranges {
			if actual.Offset < 0 || actual.Length <= 0 || actual.Length > size-actual.Offset {
				t.Errorf("range %+v is outside size=%d", actual, size)
			}
		}
	})
}
