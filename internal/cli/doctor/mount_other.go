//go:build !unix

package doctor

func isMountPoint(string) bool { return false }
