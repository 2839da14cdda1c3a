package main

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"
)

const (
	terminalProgressInterval = 200 * time.Millisecond
	logProgressInterval      = 10 * time.Second
)

// progress reports a transfer on standard error: one updating line on a terminal, and
// otherwise a line every 10 s. Any goroutine may update the counters.
type progress struct {
	totalFileCount, totalByteCount atomic.Int64
	doneFileCount, doneByteCount   atomic.Int64

	stopping, stopped chan struct{}
}

// startProgress starts reporting to output. Call stop before printing anything else there.
func startProgress(output io.Writer, label string) *progress {
	p := &progress{stopping: make(chan struct{}), stopped: make(chan struct{})}
	go p.report(output, label)
	return p
}

func (p *progress) stop() {
	close(p.stopping)
	<-p.stopped
}

func (p *progress) report(output io.Writer, label string) {
	defer close(p.stopped)
	interval, lineStart, lineEnd := logProgressInterval, "", "\n"
	if isTerminal(output) {
		interval, lineStart, lineEnd = terminalProgressInterval, "\r\x1b[K", ""
	}
	startTime := time.Now()
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			_, _ = io.WriteString(output, lineStart+label+" "+p.formatCounters(time.Since(startTime))+lineEnd)
		case <-p.stopping:
			_, _ = io.WriteString(output, lineStart)
			return
		}
	}
}

func (p *progress) formatCounters(elapsed time.Duration) string {
	done, total := p.doneByteCount.Load(), p.totalByteCount.Load()
	bytesPerSecond := float64(done) / elapsed.Seconds()
	line := fmt.Sprintf("%d/%d files, %s/%s, %s/s", p.doneFileCount.Load(), p.totalFileCount.Load(),
		formatBytes(done), formatBytes(total), formatBytes(int64(bytesPerSecond)))
	if done > 0 && total > done {
		line += fmt.Sprintf(", %v left", time.Duration(float64(total-done)/bytesPerSecond)*time.Second)
	}
	return line
}

func isTerminal(output io.Writer) bool {
	file, ok := output.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}

// AddTotal implements localcopy.Observer.
func (p *progress) AddTotal(fileCount, byteCount int64) {
	p.totalFileCount.Add(fileCount)
	p.totalByteCount.Add(byteCount)
}

// AddDone implements localcopy.Observer.
func (p *progress) AddDone(fileCount, byteCount int64) {
	p.doneFileCount.Add(fileCount)
	p.doneByteCount.Add(byteCount)
}
