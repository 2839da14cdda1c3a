package testnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
)

// The disk faults of honest servers. All but Wipe and Restore leave the process running.

const (
	// damageInterval selects every tenth file, starting with the first.
	damageInterval = 10
	// corruptionStrideBytes puts one flipped bit into every 1 KiB chunk of a damaged file.
	corruptionStrideBytes = 512
)

// applyToDisks runs apply on each named server of this host.
func (n *Network) applyToDisks(names []string, apply func(server *Server) error) error {
	return n.update(names, func(_ *State, servers []*Server) error {
		for _, server := range servers {
			if server.Remote {
				continue
			}
			if err := apply(server); err != nil {
				return fmt.Errorf("%s: %w", server.Name, err)
			}
		}
		return nil
	})
}

// damageFiles applies damage to every interval-th non-empty file that matches pattern in the data directory.
func (n *Network) damageFiles(names []string, pattern string, interval int, damage func(path string) error) error {
	return n.applyToDisks(names, func(server *Server) error {
		paths, err := server.listFiles(pattern)
		if err != nil {
			return err
		}
		paths = slices.DeleteFunc(paths, func(path string) bool {
			info, err := os.Stat(path)
			return err != nil || !info.Mode().IsRegular() || info.Size() == 0
		})
		if len(paths) == 0 {
			return fmt.Errorf("no file matches %s in %s", pattern, server.DataDirectory)
		}
		for index := 0; index < len(paths); index += interval {
			if err := damage(paths[index]); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	})
}

// CorruptObjects flips bits in a tenth of each server's objects.
func (n *Network) CorruptObjects(names ...string) error {
	return n.damageFiles(names, objectPattern, damageInterval, flipBits)
}

// CorruptTrees flips bits in all of each server's outboard trees.
func (n *Network) CorruptTrees(names ...string) error {
	return n.damageFiles(names, "trees/*/*", 1, flipBits)
}

// CorruptManifest flips bits in the tables and logs of each server's ledger.
func (n *Network) CorruptManifest(names ...string) error {
	return n.damageFiles(names, "ledger/[0-9]*.*", 1, flipBits)
}

// DeleteObjects deletes a tenth of each server's objects.
func (n *Network) DeleteObjects(names ...string) error {
	return n.damageFiles(names, objectPattern, damageInterval, os.Remove)
}

// flipBits keeps the size, the inode and the modification time of path, as bit rot does.
func flipBits(path string) error {
	info, err := os.Stat(path)
	if err == nil {
		err = os.Chmod(path, info.Mode()|0o200)
	}
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	for offset := min(info.Size()/2, corruptionStrideBytes/2); offset < info.Size() && err == nil; offset += corruptionStrideBytes {
		_, err = file.ReadAt(value[:], offset)
		if err == nil {
			value[0] ^= 1
			_, err = file.WriteAt(value[:], offset)
		}
	}
	return errors.Join(err, file.Close(), os.Chmod(path, info.Mode()), os.Chtimes(path, time.Time{}, info.ModTime()))
}

// Unmount moves each server's data directory away.
func (n *Network) Unmount(names ...string) error {
	return n.applyToDisks(names, func(server *Server) error { return os.Rename(server.DataDirectory, server.DataDirectory+".unmounted") })
}

// Mount undoes [Network.Unmount].
func (n *Network) Mount(names ...string) error {
	return n.applyToDisks(names, func(server *Server) error { return os.Rename(server.DataDirectory+".unmounted", server.DataDirectory) })
}

// FillDisk makes each running server's writes to files fail, until FreeDisk or a restart. It needs Linux.
func (n *Network) FillDisk(names ...string) error {
	return n.applyToDisks(names, func(server *Server) error { return setDiskFull(*server, true) })
}

// FreeDisk undoes [Network.FillDisk].
func (n *Network) FreeDisk(names ...string) error {
	return n.applyToDisks(names, func(server *Server) error { return setDiskFull(*server, false) })
}

// Wipe restarts the named servers with an empty data directory.
func (n *Network) Wipe(names ...string) error {
	return n.restart(names, func(server *Server) error {
		if server.Remote {
			return nil
		}
		return errors.Join(os.RemoveAll(server.DataDirectory), os.Mkdir(server.DataDirectory, 0o755))
	})
}

// Backup copies each server's data directory while its process is suspended, as a snapshot does.
func (n *Network) Backup(names ...string) error {
	return n.applyToDisks(names, func(server *Server) error {
		err := errors.Join(signalProcesses([]*Server{server}, signalPause), copyDirectory(server.DataDirectory, server.DataDirectory+".backup"))
		if server.Paused {
			return err
		}
		return errors.Join(err, signalProcesses([]*Server{server}, signalResume))
	})
}

// Restore restarts the named servers with the data directory of their last [Network.Backup].
func (n *Network) Restore(names ...string) error {
	err := n.applyToDisks(names, func(server *Server) error {
		_, err := os.Stat(server.DataDirectory + ".backup")
		return err
	})
	if err != nil {
		return fmt.Errorf("restore needs an earlier backup: %w", err)
	}
	return n.restart(names, func(server *Server) error {
		if server.Remote {
			return nil
		}
		return copyDirectory(server.DataDirectory+".backup", server.DataDirectory)
	})
}

func copyDirectory(source, destination string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
