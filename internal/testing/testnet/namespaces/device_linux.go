package namespaces

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	deviceName = "mesh0"
	devicePath = "/dev/net/tun"
	// deviceQueueLength keeps the kernel from dropping packets while this process waits for a core.
	deviceQueueLength = 1 << 14
)

// raiseProcessPriority gives every thread the highest priority, which later ones inherit. The result gives the calling
// thread the former one. Where the system refuses either change, [Statistics.LateCount] shows the effect.
func raiseProcessPriority() (restoreThreadPriority func()) {
	const highestNiceValue, niceValueOffset = -20, 20
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, 0)
	if err != nil {
		return func() {}
	}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, highestNiceValue)
		}
	}
	return func() { _ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceValueOffset-priority) }
}

// enterNamespace moves the calling thread to a new network namespace, and returns its only device.
func enterNamespace(address netip.Addr, mtu int) (*os.File, error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, fmt.Errorf("create a network namespace, which needs root: %w", err)
	}
	descriptor, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", devicePath, err)
	}
	if err := configureDevice(descriptor, address, mtu); err != nil {
		_ = unix.Close(descriptor)
		return nil, fmt.Errorf("configure the device: address=%s mtu=%d: %w", address, mtu, err)
	}
	return os.NewFile(uintptr(descriptor), devicePath), nil
}

func configureDevice(device int, address netip.Addr, mtu int) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(socket) }()
	return cmp.Or(
		setOption(device, deviceName, unix.TUNSETIFF, uint16(unix.IFF_TUN|unix.IFF_NO_PI|unix.IFF_VNET_HDR)),
		unix.IoctlSetInt(device, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		setOption(socket, deviceName, unix.SIOCSIFADDR, address.AsSlice()),
		setOption(socket, deviceName, unix.SIOCSIFNETMASK, []byte{255, 0, 0, 0}),
		setOption(socket, deviceName, unix.SIOCSIFMTU, uint32(mtu)),
		setOption(socket, deviceName, unix.SIOCSIFTXQLEN, uint32(deviceQueueLength)),
		setOption(socket, deviceName, unix.SIOCSIFFLAGS, uint16(unix.IFF_UP)),
		setOption(socket, "lo", unix.SIOCSIFFLAGS, uint16(unix.IFF_UP)),
	)
}

func setOption(descriptor int, interfaceName string, option uint, value any) error {
	request, err := unix.NewIfreq(interfaceName)
	if err != nil {
		return err
	}
	switch value := value.(type) {
	case uint16:
		request.SetUint16(value)
	case uint32:
		request.SetUint32(value)
	case []byte:
		err = request.SetInet4Addr(value)
	}
	return cmp.Or(err, unix.IoctlIfreq(descriptor, option, request))
}
