package sitecache

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func answerAtOnce(connection net.Conn) {
	defer func() { _ = connection.Close() }()
	if request, err := http.ReadRequest(bufio.NewReader(connection)); err == nil {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
	}
}

func TestOnlyTheFirstClientOfAnOutageWaitsForARestart(t *testing.T) {
	stateDirectory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		for index, step := range []struct{ isRunning, expectsWait bool }{{false, true}, {false, false}, {false, false}, {true, false}, {false, true}} {
			site := newDialingClient(stateDirectory, func() (net.Conn, error) {
				if !step.isRunning {
					return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
				}
				clientEnd, serverEnd := net.Pipe()
				go answerAtOnce(serverEnd)
				return clientEnd, nil
			})
			startedAt := time.Now()
			_, err := site.SendQuery(t.Context(), []byte{0}, 1)
			if duration := time.Since(startedAt); (err == nil) != step.isRunning || (duration >= restartTimeout) != step.expectsWait || (duration > 0) != step.expectsWait {
				t.Errorf("client %d: err=%v after duration=%v, expected %+v", index, err, duration, step)
			}
		}
	})
}
