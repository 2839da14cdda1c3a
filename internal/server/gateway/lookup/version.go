package lookup

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

// ErrMalformedVersion is wrapped by the error for an epoch or a tag that cannot be parsed.
var ErrMalformedVersion = errors.New("malformed version")

// Version is what a URL selects. With a Tag, and for the newest version, Epoch is LatestEpoch.
type Version struct {
	Epoch uint64
	Tag   string
}

// IsLatest reports whether v names neither an epoch nor a tag.
func (v Version) IsLatest() bool { return v == Version{Epoch: LatestEpoch} }

// misspelledVersionPattern matches a parameter that is meant as a version. Other unknown parameters are ignored, since git and link trackers add some.
var misspelledVersionPattern = regexp.MustCompile(`(?i)(^|[;?])(epoch|tag)s?(=|%3D|$)`)

// ParseVersion returns the version that the query of a URL names. It is the only parser of ?epoch=N and ?tag=NAME.
// url.ParseQuery would drop a malformed parameter, and so select the newest version. A plus sign is part of a tag.
func ParseVersion(rawQuery string) (Version, error) {
	version := Version{Epoch: LatestEpoch}
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		rawName, rawValue, _ := strings.Cut(parameter, "=")
		name, _ := url.PathUnescape(rawName) // A malformed name is that of no version.
		if name != "epoch" && name != "tag" {
			if parameter != "" && misspelledVersionPattern.MatchString(parameter) {
				return Version{}, fmt.Errorf("%w: parameter=%.120q must be epoch=N or tag=NAME", ErrMalformedVersion, parameter)
			}
			continue
		}
		if !version.IsLatest() {
			return Version{}, fmt.Errorf("%w: query=%.250q must have only one epoch or tag", ErrMalformedVersion, rawQuery)
		}
		value, err := url.PathUnescape(rawValue)
		if err != nil {
			value = rawValue // No epoch or tag has a percent sign.
		}
		if name == "epoch" {
			version.Epoch, err = ParseEpoch(value)
		} else if version.Tag, err = value, (changeset.Tag{Name: value}).Validate(); err != nil {
			err = fmt.Errorf("%w: %w", ErrMalformedVersion, err)
		}
		if err != nil {
			return Version{}, err
		}
	}
	return version, nil
}

// PinToEpoch returns the epoch of a URL that has /epochs/epochText/ in its path, and v in its query.
func (v Version) PinToEpoch(epochText string) (uint64, error) {
	epoch, err := ParseEpoch(epochText)
	if err == nil && !v.IsLatest() && v.Epoch != epoch {
		err = fmt.Errorf("%w: the path has epoch=%d, so the query must have no tag and no other epoch", ErrMalformedVersion, epoch)
	}
	return epoch, err
}

// ParseEpoch parses a decimal epoch.
func ParseEpoch(text string) (uint64, error) {
	epoch, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%w: epoch=%.40q must be a decimal number below 2^63", ErrMalformedVersion, text)
	}
	return epoch, nil
}
