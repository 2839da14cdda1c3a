package hashcache

import "time"

const (
	// fineResolution exceeds the tick of every kernel's clock, and coarseResolution the 2 s of FAT.
	fineResolution   = 20 * time.Millisecond
	coarseResolution = 2100 * time.Millisecond
	// maxClockSkew is how far the clock of a file server may be behind this one. Kerberos tolerates half of it.
	maxClockSkew = 10 * time.Minute
)

// minChangeTime exceeds the constant times of reproducible images, which do not tell two versions of a file apart.
var minChangeTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// stamp is the metadata that a write or a replacement changes. No program can restore changedUnixNano.
type stamp struct {
	device, inode                     uint64
	size                              int64
	modifiedUnixNano, changedUnixNano int64
}

// getResolution returns the longest time for which the file system may give every change the same time.
func (s stamp) getResolution() time.Duration {
	if s.changedUnixNano%int64(time.Second) == 0 {
		return coarseResolution
	}
	return fineResolution
}

// isStable reports whether a change from now on gets another change time.
func (s stamp) isStable(now time.Time, isLocal bool) bool {
	changed, minAge := time.Unix(0, s.changedUnixNano), s.getResolution()
	if !isLocal {
		minAge += maxClockSkew
	}
	return changed.After(minChangeTime) && now.Sub(changed) > minAge
}

// hasDistinctTimes reports whether a write, which sets both times to one value, must change one of them. It needs no clock.
func (s stamp) hasDistinctTimes() bool {
	changed := time.Unix(0, s.changedUnixNano)
	return changed.After(minChangeTime) && changed.Sub(time.Unix(0, s.modifiedUnixNano)).Abs() > s.getResolution()
}
