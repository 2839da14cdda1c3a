package main

import (
	"fmt"
	"io"
	"math"
	"os"
	"sync/atomic"
	"time"
)

const (
	terminalProgressInterval = 200 * time.Millisecond
	logProgressInterval      = 10 * time.Second
	// rateWindow is the time over which the rate is measured. Files that were already correct soon drop out of it.
	rateWindow = 10 * time.Second
)

// progress reports a transfer on standard error: one updating line on a terminal, and
// otherwise a line every 10 s. Any goroutine may update the counters.
type progress struct {
	totalFileCount, totalByteCount atomic.Int64
	doneFileCount, doneByteCount   atomic.Int64
	// isWaiting is set if ReportWait has been called since the last line.
	isWaiting atomic.Bool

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
	samples := []progressSample{{time: time.Now()}}
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			samples = append(samples[max(0, len(samples)-int(rateWindow/interval)):], progressSample{now, p.doneByteCount.Load()})
			_, _ = io.WriteString(output, lineStart+label+" "+p.formatCounters(samples[0], samples[len(samples)-1])+lineEnd)
		case <-p.stopping:
			_, _ = io.WriteString(output, lineStart)
			return
		}
	}
}

type progressSample struct {
	time          time.Time
	doneByteCount int64
}

func (p *progress) formatCounters(earlier, current progressSample) string {
	done, total := current.doneByteCount, p.totalByteCount.Load()
	bytesPerSecond := float64(max(0, done-earlier.doneByteCount)) / current.time.Sub(earlier.time).Seconds()
	line := fmt.Sprintf("%d/%d files, %s/%s, %s/s", p.doneFileCount.Load(), p.totalFileCount.Load(),
		formatBytes(done), formatBytes(total), formatBytes(int64(bytesPerSecond)))
	if bytesPerSecond > 0 && total > done {
		line += fmt.Sprintf(", %v left", time.Duration(min(float64(total-done)/bytesPerSecond, math.MaxInt32))*time.Second)
	}
	if p.isWaiting.Swap(false) {
		line += "; waiting for another process that downloads to the same path"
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

// ReportWait implements localcopy.Observer.
func (p *progress) ReportWait() { p.isWaiting.Store(true) }
