//go:build !unix

package localcopy

func getDescriptorLimit() int { return 0 }
