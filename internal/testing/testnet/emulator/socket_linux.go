package emulator

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are big-endian.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      uint64
}

// socketRequest is a netlink header and struct inet_diag_req_v2.
type socketRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                [2]byte
	States           uint32
	ID               socketID
}

// socketResponse is a netlink header and struct inet_diag_msg or, after an error, struct nlmsgerr.
type socketResponse struct {
	Header        unix.NlMsghdr
	NegativeErrno int32
	_             socketID
	_             [4]uint32
	Inode         uint32
}

// findSocketInode returns the inode of a local IPv4 TCP socket, or 0 if it has been closed.
func findSocketInode(source, destination netip.AddrPort) (uint32, error) {
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	kernel := os.NewFile(uintptr(descriptor), "sock_diag")
	defer func() { _ = kernel.Close() }()
	request := socketRequest{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, ID: socketID{Cookie: math.MaxUint64}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.ID.SourcePort[:], source.Port())
	binary.BigEndian.PutUint16(request.ID.DestinationPort[:], destination.Port())
	copy(request.ID.Source[:], source.Addr().Unmap().AsSlice())
	copy(request.ID.Destination[:], destination.Addr().Unmap().AsSlice())
	if err := binary.Write(kernel, binary.NativeEndian, request); err != nil {
		return 0, err
	}
	var response socketResponse // An error quotes the request, so it is long enough too.
	if err := binary.Read(kernel, binary.NativeEndian, &response); err != nil {
		return 0, err
	}
	if response.Header.Type != unix.NLMSG_ERROR {
		return response.Inode, nil
	}
	if errno := syscall.Errno(-response.NegativeErrno); errno != unix.ENOENT {
		return 0, os.NewSyscallError("sock_diag", errno)
	}
	return 0, nil
}

// listSocketInodes returns the sockets that the process has open. It returns none after its exit.
func listSocketInodes(pid int) (inodes []uint32) {
	directory, err := os.Open(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return nil
	}
	defer func() { _ = directory.Close() }()
	names, _ := directory.Readdirnames(0)
	descriptor := int(directory.Fd())
	var target [32]byte
	for _, name := range names {
		length, err := unix.Readlinkat(descriptor, name, target[:])
		if err != nil {
			continue // It has been closed.
		}
		if text, isSocket := strings.CutPrefix(string(target[:length]), "socket:["); isSocket {
			inode, _ := strconv.ParseUint(strings.TrimSuffix(text, "]"), 10, 32) // The kernel wrote it.
			inodes = append(inodes, uint32(inode))
		}
	}
	return inodes
}

// tuneSocket keeps a sender's backlog in the sender's own socket, as a real link does, and turns off
// the pacing of BBR, which would add its own delay. A failure only makes the emulation less exact.
func tuneSocket(connection *net.TCPConn) {
	_ = connection.SetReadBuffer(3 * segmentBytes)
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		})
	}
}

// readPeerWindow returns the receive window that the other end of connection advertises, or 0 if it is unknown.
func readPeerWindow(connection socket) (byteCount int) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return 0
	}
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				byteCount = int(info.Snd_wnd)
			}
		})
	}
	return byteCount
}
