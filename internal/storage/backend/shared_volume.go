package backend

import (
	"sync"
	"sync/atomic"
)

// sharedVolume lets the concurrent writers of a [Directory] share each sync of its volume. It is safe for concurrent use.
//
// The kernel reports a failed write once to each descriptor that was open before it. So the descriptor is open from before the
// first write of any user, and a failed sync fails every writer that was a user at that time.
type sharedVolume struct {
	// mutex guards userCount, and changes of file. That is closed without users, so that the disk can be unmounted.
	mutex     sync.Mutex
	file      File
	userCount int

	syncs       callLimit
	syncCount   atomic.Uint64
	lastFailure atomic.Pointer[error]
}

// volumeUser is one writer's use of a sharedVolume.
type volumeUser struct {
	volume *sharedVolume
	// earlierFailure precedes all writes of this user.
	earlierFailure *error
}

// addUser returns nil if the volume of path cannot be synced. The caller closes any other result.
func (v *sharedVolume) addUser(fileSystem FileSystem, path string) *volumeUser {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.userCount == 0 {
		file, err := fileSystem.OpenVolume(path)
		if err != nil {
			return nil
		}
		v.file = file
	}
	v.userCount++
	return &volumeUser{v, v.lastFailure.Load()}
}

// sync returns after a sync of the volume that has started after this call.
func (u *volumeUser) sync() error {
	v := u.volume
	earlierCount := v.syncCount.Load()
	return v.syncs.runCalls(1, func() error {
		if v.syncCount.CompareAndSwap(earlierCount, earlierCount+1) {
			if err := v.file.Sync(); err != nil {
				v.lastFailure.Store(&err)
			}
		}
		if failure := v.lastFailure.Load(); failure != u.earlierFailure {
			return *failure
		}
		return nil
	})
}

func (u *volumeUser) close() {
	v := u.volume
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.userCount--; v.userCount == 0 {
		_ = v.file.Close() // Read-only.
	}
}
