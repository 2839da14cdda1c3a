//go:build !unix

package backend

// noFollowFlag does not exist here. Only the client runs on such a system.
const noFollowFlag = 0

func (osFileSystem) CheckWritable(string) error { return nil }
