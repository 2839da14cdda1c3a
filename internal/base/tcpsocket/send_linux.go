package tcpsocket

import (
	"cmp"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const isSupported = true

// SendFile writes prefix and then length bytes of file, without a copy. The prefix shares a
// packet with the first bytes. It does not use the file's position, so the file may be shared.
// length is positive, and the caller keeps file open meanwhile.
func (s *Socket) SendFile(prefix []byte, file *os.File, offset, length int64) error {
	end := offset + length
	var err error
	waitError := s.raw.Write(func(descriptor uintptr) (isDone bool) {
		for offset < end {
			var count int
			if len(prefix) > 0 {
				count, err = unix.SendmsgN(int(descriptor), prefix, nil, nil, unix.MSG_MORE|unix.MSG_NOSIGNAL)
				prefix = prefix[max(count, 0):]
			} else {
				count, err = unix.Sendfile(int(descriptor), int(file.Fd()), &offset, int(min(end-offset, 1<<30)))
			}
			if err == nil && count == 0 {
				err = io.ErrUnexpectedEOF
			}
			if err != nil && !errors.Is(err, unix.EINTR) {
				return !errors.Is(err, unix.EAGAIN)
			}
		}
		return true
	})
	return cmp.Or(waitError, os.NewSyscallError("sendfile", err))
}
