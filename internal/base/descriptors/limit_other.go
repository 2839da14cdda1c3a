//go:build !unix

package descriptors

func readLimit() int { return FullLimit }
