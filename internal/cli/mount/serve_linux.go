package mount

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

const (
	devicePath = "/dev/fuse"
	// maxReadBytes is the kernel's default limit for one request.
	maxReadBytes = 1 << 20
	// maxBackgroundCount bounds the reads of the page cache that are in flight, each of which may wait for a mirror.
	maxBackgroundCount = 256
)

// CheckSupport returns an error that wraps [ErrUnsupported] unless this user can mount a FUSE file system.
func CheckSupport() error {
	if _, err := findHelper(); err != nil {
		return err
	}
	device, err := os.OpenFile(devicePath, os.O_RDWR, 0)
	switch {
	case err == nil:
		return device.Close()
	case errors.Is(err, fs.ErrPermission):
		return fmt.Errorf("%w: %w; ask the administrator to give it the usual mode 0666", ErrUnsupported, err)
	default:
		return fmt.Errorf("%w: %w; load the module with 'modprobe fuse', or start the container with --device %s", ErrUnsupported, err, devicePath)
	}
}

// findHelper returns the setuid program that mounts and unmounts for any user.
func findHelper() (string, error) {
	for _, name := range []string{"fusermount3", "fusermount"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("%w: fusermount3 is not on PATH; install the package fuse3, with 'apt install fuse3' or 'dnf install fuse3'", ErrUnsupported)
}

// Serve mounts the snapshot, and returns when ctx has ended or another program has unmounted it.
// A file that is still open then fails to read whatever the kernel has not cached.
func Serve(ctx context.Context, config Config) error {
	mountPoint, err := prepareMountPoint(config.MountPoint)
	if err != nil {
		return fmt.Errorf("mount point %q: %w", config.MountPoint, err)
	}
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	checkedEpoch := config.Archive.Epoch().Number
	files := newFileSystem(ctx, config)
	server, err := fuse.NewServer(files, mountPoint, &fuse.MountOptions{
		Name: "mirrormesh", FsName: "mirrormesh", Options: []string{"ro", "default_permissions"}, AllowOther: config.AllowsOtherUsers,
		MaxWrite: maxReadBytes, MaxBackground: maxBackgroundCount, ExplicitDataCacheControl: true, DisableXAttrs: true, DisableSplice: true,
		Logger: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	})
	if err != nil {
		return fmt.Errorf("mount at %q: %w", config.MountPoint, err)
	}
	unmounted := make(chan struct{})
	go func() { // It ends when the last open file has been closed, which the caller need not wait for.
		defer close(unmounted)
		server.Serve()
	}()
	var mounted, current syscall.Stat_t
	if err = server.WaitMount(); err == nil {
		err = syscall.Stat(mountPoint, &mounted)
	}
	if err != nil {
		return errors.Join(err, detachMount(mountPoint))
	}
	if err = config.OnMounted(); err == nil {
		invalidate := func(nodeID uint64) { server.InodeNotify(nodeID, 0, 0) } // It fails only for an inode that the kernel has dropped.
		watcher.Go(func() { retirementWatcher{files, invalidate}.watchRetirements(ctx, checkedEpoch) })
		select {
		case <-unmounted:
			return nil
		case <-ctx.Done():
		}
	}
	if syscall.Stat(mountPoint, &current) != nil || current.Dev != mounted.Dev {
		return err // Another program has detached this mount, and the path may have a later one.
	}
	return errors.Join(err, detachMount(mountPoint))
}

// prepareMountPoint returns the absolute path of an empty directory. It removes the mount of a process that has crashed.
func prepareMountPoint(mountPoint string) (string, error) {
	mountPoint, err := resolveMountPoint(mountPoint)
	if err != nil {
		return "", fmt.Errorf("%w: it must be an empty directory: %w", client.ErrInvalidArgument, err)
	}
	// The kernel answers stat from its cache, but never statfs.
	if errors.Is(syscall.Statfs(mountPoint, new(syscall.Statfs_t)), syscall.ENOTCONN) {
		if err := detachMount(mountPoint); err != nil {
			return "", err
		}
	}
	directory, err := os.OpenFile(mountPoint, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return "", fmt.Errorf("%w: it must be an empty directory: %w", client.ErrInvalidArgument, errors.Unwrap(err))
	}
	defer func() { _ = directory.Close() }() // It is read-only.
	if _, err := directory.Readdirnames(1); !errors.Is(err, io.EOF) {
		return "", fmt.Errorf("%w: it must be an empty directory, but has files or is already mounted", client.ErrInvalidArgument)
	}
	return mountPoint, nil
}

// resolveMountPoint returns the absolute path without symbolic links, which the helper needs. filepath.EvalSymlinks can fail on a dead mount.
func resolveMountPoint(mountPoint string) (string, error) {
	descriptor, err := unix.Open(mountPoint, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer func() { _ = unix.Close(descriptor) }() // It is read-only.
	return os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor))
}

// detachMount unmounts mountPoint even if programs still use it.
func detachMount(mountPoint string) error {
	helper, err := findHelper()
	if err != nil {
		return err
	}
	if output, err := exec.Command(helper, "-u", "-z", mountPoint).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %q: %w: %s", mountPoint, err, bytes.TrimSpace(output))
	}
	return nil
}
