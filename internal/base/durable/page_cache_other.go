//go:build !linux

package durable

// DropPageCache does nothing outside Linux.
func DropPageCache(uintptr) error { return nil }
