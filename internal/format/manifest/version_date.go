package manifest

const (
	// replacementStepSeconds is the resolution of FAT, the coarsest that a reader's copy may have.
	replacementStepSeconds = 2
	// minDateUnix and maxDateUnix bound the published times to the years 1 to 9999 of an HTTP date.
	minDateUnix = -62_135_596_800
	maxDateUnix = 253_402_300_799
)

// ComputeVersionDate returns the date by which caches validate one version of a path. It is modifiedUnix,
// or for a replacement just after previousDateUnix if that is not earlier, so it increases with each version.
func ComputeVersionDate(modifiedUnix, previousDateUnix int64, isReplacement bool) int64 {
	dateUnix := min(max(modifiedUnix, minDateUnix), maxDateUnix)
	if isReplacement && dateUnix <= previousDateUnix {
		return previousDateUnix + replacementStepSeconds
	}
	return dateUnix
}
