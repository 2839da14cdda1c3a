package namespaces

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"time"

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
func enterNamespace(address netip.Addr, mtu int) (*device, error) {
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
	return &device{descriptor}, nil
}

// device is a TUN device that never blocks.
type device struct{ descriptor int }

// read returns the length of the next packet, or 0 if there is none.
func (d *device) read(buffer []byte) int {
	count, _ := unix.Read(d.descriptor, buffer)
	return max(count, 0)
}

// write loses the packet after an error.
func (d *device) write(data []byte) { _, _ = unix.Write(d.descriptor, data) }

// close accepts a nil d.
func (d *device) close() {
	if d != nil {
		_ = unix.Close(d.descriptor) // It has no buffered data.
	}
}

// poller finds the devices that have packets.
type poller struct {
	descriptors []unix.PollFd
	indexes     []int
}

func newPoller(sources []*attachment) *poller {
	p := new(poller)
	for _, source := range sources {
		p.descriptors = append(p.descriptors, unix.PollFd{Fd: int32(source.device.descriptor), Events: unix.POLLIN})
	}
	return p
}

// wait returns the indexes of the readable sources, which are valid until the next call. It may return none before timeout.
func (p *poller) wait(timeout time.Duration) []int {
	p.indexes = p.indexes[:0]
	_, _ = unix.Ppoll(p.descriptors, new(unix.NsecToTimespec(int64(max(timeout, 0)))), nil)
	for index, descriptor := range p.descriptors {
		if descriptor.Revents&unix.POLLIN != 0 {
			p.indexes = append(p.indexes, index)
		}
	}
	return p.indexes
}

// sleepThread is [time.Sleep] without Go's scheduler, whose timers have a resolution of 1 ms and wake other threads.
func sleepThread(duration time.Duration) {
	if duration > 0 {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil) // A signal only shortens one tick.
	}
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
