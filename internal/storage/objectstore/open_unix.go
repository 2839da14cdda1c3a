//go:build unix

package objectstore

import "syscall"

const noFollowFlag = syscall.O_NOFOLLOW
