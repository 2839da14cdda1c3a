package node

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
)

// gatedWriter blocks until opened is closed, like a pipe whose reader has stopped.
type gatedWriter struct {
	io.Writer
	opened chan struct{}
}

func (w gatedWriter) Write(line []byte) (int, error) {
	<-w.opened
	return w.Writer.Write(line)
}

func TestBlockedLogOutputDoesNotBlockTheServer(t *testing.T) {
	m := createMachine(t)
	output, logged := gatedWriter{m, make(chan struct{})}, make(chan struct{})
	n, err := newNode(m.joinPath("config.toml"), Options{LogOutput: output})
	m.require(err)
	go func() {
		defer close(logged)
		for index := range 1000 {
			n.logger.Info(fmt.Sprint("line ", index))
		}
	}()
	m.waitUntil("the log calls return", func() bool {
		select {
		case <-logged:
			return true
		default:
			return false
		}
	})
	close(output.opened)
	m.waitUntil("logging resumes", func() bool {
		n.logger.Info("resumed")
		return strings.Contains(m.readLog(), "resumed")
	})
}

func TestBriefDelayOfTheLogOutputDropsNoLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var actual strings.Builder
		output := gatedWriter{&actual, make(chan struct{})}
		writer := &logWriter{output: output}
		for index := range 3 {
			_, _ = fmt.Fprint(writer, index) // It returns no error.
		}
		close(output.opened)
		synctest.Wait()
		if actual.String() != "012" {
			t.Errorf("log=%q, expected 012", &actual)
		}
	})
}
