package benchmark

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

// Report is the result of [Run].
type Report struct {
	Options   Options          `json:"options"`
	Topology  testnet.Topology `json:"topology"`
	CoreCount int              `json:"core_count"`
	Datasets  []DatasetResult  `json:"datasets"`
	Idle      *IdleResult      `json:"idle,omitempty"`
	Reads     []ReadResult     `json:"reads"`
	// Saves covers the background saves of all read cases.
	Saves               load.Summary `json:"saves"`
	ExcludedCheatCount  int          `json:"excluded_cheat_count"`
	ExcludedHonestCount int          `json:"excluded_honest_count"`
}

// DatasetResult describes one published data set. PublishSeconds is 0 if an earlier run published it.
type DatasetResult struct {
	Name           string  `json:"name"`
	FileCount      int     `json:"file_count"`
	ByteCount      int64   `json:"byte_count"`
	PublishSeconds float64 `json:"publish_seconds"`
}

// MemoryResult describes the responsive servers. Resident memory includes the shared executable.
type MemoryResult struct {
	MeanResidentBytes  int64 `json:"mean_resident_bytes"`
	MeanAnonymousBytes int64 `json:"mean_anonymous_bytes"`
	MaxResidentBytes   int64 `json:"max_resident_bytes"`
}

// IdleResult is the mean cost of one idle server. Peer bytes omit the auditors' public reads. Read
// and written bytes include those and files too, so they are upper bounds on its network traffic.
type IdleResult struct {
	CPUPercent                 float64      `json:"cpu_percent"`
	PeerSentBytesPerSecond     float64      `json:"peer_sent_bytes_per_second"`
	PeerReceivedBytesPerSecond float64      `json:"peer_received_bytes_per_second"`
	ReadBytesPerSecond         float64      `json:"read_bytes_per_second"`
	WrittenBytesPerSecond      float64      `json:"written_bytes_per_second"`
	DiskReadBytesPerSecond     float64      `json:"disk_read_bytes_per_second"`
	Memory                     MemoryResult `json:"memory"`
}

// ReadResult describes one read case. CPU figures include everything else that the processes did.
type ReadResult struct {
	Case string `json:"case"`
	load.Summary
	Warmup load.Summary `json:"warmup"`
	// WorstWindow is the 10 s window with the highest p99.
	WorstWindow load.Summary `json:"worst_window"`
	// WrongCount counts the reads that reported success with wrong bytes. UnreachableCount counts
	// the failed reads of files that no responsive server stored at the end. Both include the warm-up.
	WrongCount                   int            `json:"wrong_count"`
	UnreachableCount             int            `json:"unreachable_count"`
	ReadsPerSecond               float64        `json:"reads_per_second"`
	BytesPerSecond               float64        `json:"bytes_per_second"`
	ServerCores                  float64        `json:"server_cores"`
	ClientCores                  float64        `json:"client_cores"`
	ServerCPUMicrosecondsPerRead float64        `json:"server_cpu_us_per_read"`
	ClientCPUMicrosecondsPerRead float64        `json:"client_cpu_us_per_read"`
	DiskReadBytesPerSecond       float64        `json:"disk_read_bytes_per_second"`
	Saves                        load.Summary   `json:"saves"`
	Memory                       MemoryResult   `json:"memory"`
	HotFile                      *HotFileResult `json:"hot_file,omitempty"`
	// DiskFilesPerSecond is the rate at which the disk alone returns the cold case's files.
	DiskFilesPerSecond float64 `json:"disk_files_per_second,omitempty"`
}

// HotFileResult describes the reads of the hot file. The shares cover the second half of the case.
type HotFileResult struct {
	load.Summary
	ServerCount     int     `json:"server_count"`
	MaxSharePercent float64 `json:"max_share_percent"`
}

func (d DatasetResult) String() string {
	text := fmt.Sprintf("data %s: files=%d bytes=%.0fMB", d.Name, d.FileCount, float64(d.ByteCount)/1e6)
	if d.PublishSeconds == 0 {
		return text + " (already published)"
	}
	return text + fmt.Sprintf(" publish=%.1fs (%.0f files/s, %.0f MB/s)", d.PublishSeconds, float64(d.FileCount)/d.PublishSeconds, float64(d.ByteCount)/1e6/d.PublishSeconds)
}

func (m MemoryResult) String() string {
	return fmt.Sprintf("rss=%.0fMB (anonymous %.0fMB, max rss %.0fMB)", float64(m.MeanResidentBytes)/1e6, float64(m.MeanAnonymousBytes)/1e6, float64(m.MaxResidentBytes)/1e6)
}

func (i IdleResult) String() string {
	return fmt.Sprintf("idle per server: cpu=%.2f%% peer_sent=%.1fKB/s peer_received=%.1fKB/s written=%.1fKB/s read=%.1fKB/s disk_read=%.1fKB/s %s",
		i.CPUPercent, i.PeerSentBytesPerSecond/1e3, i.PeerReceivedBytesPerSecond/1e3, i.WrittenBytesPerSecond/1e3, i.ReadBytesPerSecond/1e3, i.DiskReadBytesPerSecond/1e3, i.Memory)
}

func (r ReadResult) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "reads %s: %s wrong=%d\n", r.Case, r.Summary, r.WrongCount)
	fmt.Fprintf(&text, "  %.0f reads/s, %.0f MB/s, mean %.1f KiB; cpu per read: server=%.0fus client=%.0fus (%.1f + %.1f cores); %s\n",
		r.ReadsPerSecond, r.BytesPerSecond/1e6, float64(r.ByteCount)/1024/float64(max(1, r.Count-r.FailureCount)),
		r.ServerCPUMicrosecondsPerRead, r.ClientCPUMicrosecondsPerRead, r.ServerCores, r.ClientCores, r.Memory)
	fmt.Fprintf(&text, "  worst 10 s: p99=%.2fms failed=%d; warm-up: p99=%.2fms failed=%d; generator delay p99=%.2fms",
		r.WorstWindow.P99, r.WorstWindow.FailureCount, r.Warmup.P99, r.Warmup.FailureCount, r.StartDelayP99)
	if r.HotFile != nil {
		fmt.Fprintf(&text, "\n  hot file: %s servers=%d max_share=%.1f%%", r.HotFile.Summary, r.HotFile.ServerCount, r.HotFile.MaxSharePercent)
	}
	if r.DiskFilesPerSecond > 0 {
		fmt.Fprintf(&text, "\n  disk: %.0f MB/s read by the servers; alone it returns %.0f files/s", r.DiskReadBytesPerSecond/1e6, r.DiskFilesPerSecond)
	}
	if firstError := cmp.Or(r.FirstError, r.Warmup.FirstError); firstError != "" {
		fmt.Fprintf(&text, "\n  failed without a reachable holder: %d; first error: %.300s", r.UnreachableCount, firstError)
	}
	return text.String()
}

func (r Report) String() string {
	lines := []string{fmt.Sprintf("mesh: servers=%d operators=%d sybil_servers=%d cores=%d clients=%d offline=%.0f%% cheating=%.0f%%",
		r.Topology.ServerCount, r.Topology.OperatorCount, r.Topology.SybilServerCount, r.CoreCount,
		r.Options.ProcessCount*r.Options.ClientsPerProcess, 100*r.Options.OfflineFraction, 100*r.Options.CheatFraction)}
	for _, result := range r.Datasets {
		lines = append(lines, result.String())
	}
	if r.Idle != nil {
		lines = append(lines, r.Idle.String())
	}
	if len(r.Reads) > 0 {
		lines = append(lines, fmt.Sprintf("excluded: cheats=%d honest=%d", r.ExcludedCheatCount, r.ExcludedHonestCount),
			strings.TrimSpace(fmt.Sprintf("saves: %s %.300s", r.Saves, r.Saves.FirstError)))
	}
	for _, result := range r.Reads {
		lines = append(lines, result.String())
	}
	return strings.Join(lines, "\n")
}

// CheckPromises returns an error if a read returned wrong bytes or an honest server was excluded.
func (r Report) CheckPromises() error {
	for _, result := range r.Reads {
		if result.WrongCount > 0 {
			return fmt.Errorf("case %s: %d reads returned wrong bytes", result.Case, result.WrongCount)
		}
	}
	if r.ExcludedHonestCount > 0 {
		return fmt.Errorf("%d honest servers were excluded", r.ExcludedHonestCount)
	}
	return nil
}
