//go:build !unix

package doctor

func findDevice(string) (device uint64, found bool) { return 0, false }
