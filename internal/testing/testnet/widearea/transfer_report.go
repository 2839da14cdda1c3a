package widearea

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
)

// transferSample describes one command that succeeded.
type transferSample struct {
	label   string
	dataSet dataset.Specification
	// byteCount is the size of the data set.
	byteCount                        int64
	traffic                          linkTraffic
	startTime                        time.Time
	wallTime, cpuTime, serverCPUTime time.Duration
	// replicationTime lasts from the start of a publish until all copies exist. It is infinite after a timeout.
	replicationTime time.Duration
	peakMemoryKiB   int64
}

// TransferReport has one row for each case and data set.
type TransferReport struct {
	options TransferOptions
	// load is zero unless reads ran beside the transfers.
	load interval

	mutex sync.Mutex
	rows  [][]transferSample
}

func (r *TransferReport) addSample(sample transferSample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.IndexFunc(r.rows, func(row []transferSample) bool {
		return row[0].label == sample.label && row[0].dataSet == sample.dataSet
	})
	if index < 0 {
		index, r.rows = len(r.rows), append(r.rows, nil)
	}
	r.rows[index] = append(r.rows[index], sample)
}

func (r *TransferReport) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d x %d Mbit/s in %s\n", r.options.ClientCount, r.options.LinkMbit, r.options.Region)
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "case\tdata set\truns\tseconds\tlink\tpeak\ttraffic\tCPU s\tMiB\tservers\tall copies s")
	var overlap time.Duration
	for _, row := range r.rows {
		r.writeRow(table, row)
		for _, sample := range row {
			overlap += max(0, min(sample.wallTime, r.load.End.Sub(sample.startTime)))
		}
	}
	_ = table.Flush() // A strings.Builder does not fail.
	if duration := r.load.End.Sub(r.load.Start); duration > 0 {
		fmt.Fprintf(&text, "The clients transferred during %.0f%% of the reads.\n", 100*overlap.Seconds()/duration.Seconds()/float64(r.options.ClientCount))
	}
	return strings.TrimSpace(text.String())
}

// writeRow writes the range of the wall times, the largest peak rate, memory and replication time, and the means of the rest.
func (r *TransferReport) writeRow(table *tabwriter.Writer, row []transferSample) {
	var total transferSample
	minTime, maxTime := row[0].wallTime, row[0].wallTime
	for _, sample := range row {
		minTime, maxTime = min(minTime, sample.wallTime), max(maxTime, sample.wallTime)
		total.byteCount += sample.byteCount
		total.traffic.byteCount += sample.traffic.byteCount
		total.traffic.peakMbit = max(total.traffic.peakMbit, sample.traffic.peakMbit)
		total.wallTime += sample.wallTime
		total.cpuTime += sample.cpuTime
		total.serverCPUTime += sample.serverCPUTime
		total.peakMemoryKiB = max(total.peakMemoryKiB, sample.peakMemoryKiB)
		total.replicationTime = max(total.replicationTime, sample.replicationTime)
	}
	seconds, linkShares, replication := fmt.Sprintf("%.2f", minTime.Seconds()), "\t", ""
	if len(row) > 1 {
		seconds += fmt.Sprintf("-%.2f", maxTime.Seconds())
	}
	if !strings.HasSuffix(row[0].label, unchangedSuffix) {
		linkShares = fmt.Sprintf("%.0f%%\t%.0f%%", 100*float64(total.byteCount)/float64(computeLinkBytes(r.options.LinkMbit, total.wallTime)),
			100*total.traffic.peakMbit/float64(r.options.LinkMbit))
	}
	if total.replicationTime == infiniteLatency {
		replication = "timeout"
	} else if total.replicationTime > 0 {
		replication = fmt.Sprintf("%.1f", total.replicationTime.Seconds())
	}
	runCount := float64(len(row))
	fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%.2f\t%.1f\t%d\t%.1f\t%s\n", row[0].label, row[0].dataSet, len(row), seconds, linkShares,
		float64(total.traffic.byteCount)/float64(total.byteCount), total.cpuTime.Seconds()/runCount, total.peakMemoryKiB>>10,
		total.serverCPUTime.Seconds()/runCount, replication)
}
