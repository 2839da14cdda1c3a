package download

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestPauseOfTheReaderIsNotAStallOfTheMirror(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, mirror := net.Pipe()
		c := &connection{stream: socket, stallTimeout: time.Second, readLimit: 100}
		if err := c.restartStallTimeout(); err != nil {
			t.Fatal(err)
		}
		go func() { _, _ = mirror.Write([]byte("x")) }()
		time.Sleep(time.Minute)
		if count, err := c.Read(make([]byte, 1)); count != 1 || err != nil {
			t.Errorf("Read after a pause = %d, %v; expected the waiting byte", count, err)
		}
		if _, err := c.Read(make([]byte, 1)); !errors.Is(err, errStalled) {
			t.Errorf("Read from a silent mirror: error = %v, expected errStalled", err)
		}
	})
}
