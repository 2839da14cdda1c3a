package listing

const (
	MaxBufferedListing = maxBufferedListing
)
