// Package doctor diagnoses a server from its operator's side.
//
// Invariant: a check changes nothing, and contacts only the addresses in the server's configuration.
package doctor

import (
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/config"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/node"
)

const (
	checkTimeout = 10 * time.Second
	// maxClockOffsetSeconds is the skew that earns a warning. Mesh time corrects any skew.
	maxClockOffsetSeconds = 5
)

// Outcome grades a check.
type Outcome string

// The outcomes.
const (
	Passed  Outcome = "ok"
	Warning Outcome = "warning"
	Failed  Outcome = "failed"
)

// Result is the outcome of one check, with what was found and what to do.
type Result struct {
	Name    string  `json:"name"`
	Outcome Outcome `json:"outcome"`
	Detail  string  `json:"detail"`
}

func newResult(name string, outcome Outcome, format string, arguments ...any) Result {
	return Result{name, outcome, strings.TrimSpace(fmt.Sprintf(format, arguments...))}
}

// RunChecks runs every check that can run. call asks the running server.
func RunChecks(ctx context.Context, settings config.Config, serverKey signing.PublicKey, call ControlCall) []Result {
	results := []Result{checkFiles(settings)}
	statusContext, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	status, err := FetchStatus(statusContext, call)
	if err != nil {
		return append(results, newResult("server", Failed, "%v. Start it, or read its log.", err))
	}
	results = append(results, checkNodeStatus(status), checkDisk(status), checkClock(status))
	results = append(results, checkEachDisk(status)...)
	if status.HistoryError != "" {
		results = append(results, newResult("history", Failed, "The server refuses changes: %s.", status.HistoryError))
	}
	if len(status.AbandonedLedgers) > 0 {
		results = append(results, newResult("lost changes", Failed, "%q has changes that the archive lacks. Run `mirrormesh recover merge`.", status.AbandonedLedgers))
	}
	for _, conflict := range status.HistoryConflicts {
		results = append(results, newResult("history", Warning, "%s If that is the archive's, run `mirrormesh recover accept` with a new archive file from the admins. Otherwise tell them.", conflict))
	}
	if len(status.AdoptDirectories) > 0 || status.LastAdoption.Error != "" {
		results = append(results, checkAdoption(status))
	}
	results = append(results, checkWithheldFiles(status)...)
	if limit := status.DescriptorLimit; limit > 0 && limit < descriptors.MinAdvisedLimit {
		results = append(results, newResult("open files", Warning, "The server may open %d files, which limits its readers. Raise that to %d, as with LimitNOFILE.", limit, descriptors.FullLimit))
	}
	reachability := checkReachability(status)
	if reachability.Outcome == Passed {
		reachability = checkInbound(ctx, call, reachability)
	}
	results = append(results, checkPeerAddress(ctx, settings.Peer.Address), reachability)
	return append(results, checkPublicURL(ctx, settings.Public.URL, serverKey)...)
}

func checkFiles(settings config.Config) Result {
	archive, err := trustfile.Load(settings.ArchiveFile)
	if err != nil {
		return newResult("files", Failed, "%v", err)
	}
	for _, directory := range append([]string{settings.DataDirectory}, settings.Storage.AdoptDirectories...) {
		if _, err := os.Stat(directory); err != nil {
			return newResult("files", Failed, "%v. Mount the disk, or create the directory if the disk is new.", err)
		}
	}
	for _, hook := range [][2]string{{"state_hook", settings.StateHook}, {"event_hook", settings.EventHook}} {
		if _, err := exec.LookPath(hook[1]); hook[1] != "" && err != nil {
			return newResult("files", Warning, "%s cannot run: %v. It is the path of one program, without arguments.", hook[0], err)
		}
	}
	if info, err := os.Stat(settings.KeyFile); err == nil && info.Mode().Perm()&0o007 != 0 {
		return newResult("files", Warning, "Every user can read %s. Run chmod o= on it.", settings.KeyFile)
	}
	if isMountPoint(settings.DataDirectory) {
		return newResult("files", Warning, "data_directory=%s is a mount point, so an unmounted disk would look like a new one. Move the data into a directory below it.", settings.DataDirectory)
	}
	return newResult("files", Passed, "Archive %q, ID %s.", archive.Genesis.Name, archive.ArchiveID)
}

func checkNodeStatus(status node.ControlStatus) Result {
	outcome := Failed
	if status.State == string(audit.Verified) {
		outcome = Passed
	} else if status.Cause == string(audit.CauseAwaitingAudit) {
		outcome = Warning
	}
	return newResult("server", outcome, "%s at epoch %d. %s %s", status.State, status.Epoch, status.Reason, status.Remedy)
}

func checkDisk(status node.ControlStatus) Result {
	usage := fmt.Sprintf("%s used, %s available.", humanize.IBytes(uint64(status.Disk.UsedBytes)), humanize.IBytes(uint64(max(0, status.Disk.AvailableBytes))))
	if status.DiskError != "" {
		return newResult("disk", Failed, "%s The server cannot vote: %s. Check the disk and its free space.", usage, status.DiskError)
	}
	if status.AnchorError != "" {
		return newResult("disk", Failed, "%s The server cannot write its anchor file, which detects an old data directory: %s. Give it write access.", usage, status.AnchorError)
	}
	if status.StorageError != "" {
		return newResult("disk", Failed, "%s The server can neither store nor delete files: %s. Give its user write access to the whole data directory.", usage, status.StorageError)
	}
	if status.IsDraining {
		return newResult("disk", Warning, "%s The server is draining and takes no new files. 'mirrormesh drain --cancel' ends that.", usage)
	}
	if status.IsFull {
		return newResult("disk", Warning, "%s The server is full and takes no new files. Raise storage.quota, free space, or run 'mirrormesh disk add'.", usage)
	}
	return newResult("disk", Passed, "%s", usage)
}

// checkAdoption uses the server's last walk, since this process may run as another user.
func checkAdoption(status node.ControlStatus) Result {
	const remedy = "Check that the server's user can read storage.adopt_directories, and repeat 'mirrormesh adopt'."
	last := status.LastAdoption
	switch {
	case last.IsFull:
		return newResult("adoption", Failed, "%s. Free space on the volume of the data directory, or adopt fewer files.", last.Error)
	case last.Error != "":
		return newResult("adoption", Failed, "%s. %s", last.Error, remedy)
	case last.SkippedCount > 0 && last.FileCount == 0:
		return newResult("adoption", Failed, "No file was found, and %d directories are unreadable. %s", last.SkippedCount, remedy)
	case last.SkippedCount > 0:
		return newResult("adoption", Warning, "%d files or directories were unreadable or being written. %s", last.SkippedCount, remedy)
	}
	return newResult("adoption", Passed, "The last finished walk found %d files.", last.FileCount)
}

// checkWithheldFiles has a result for each file that must not be kept or served, and may be.
func checkWithheldFiles(status node.ControlStatus) (results []Result) {
	for _, path := range status.PurgedAdoptedFiles {
		results = append(results, newResult("purged file", Failed, "%q has bytes that the admins purged. The server never modifies an adopted tree, so delete it yourself.", path))
	}
	for _, entry := range status.UnmatchedBlocks {
		results = append(results, newResult("blocked file", Warning, "public.blocked has %q, which names no file of the archive. Write the path as 'mirrormesh ls' prints it.", entry))
	}
	return results
}

func checkClock(status node.ControlStatus) Result {
	if math.Abs(status.ClockOffsetSeconds) > maxClockOffsetSeconds {
		return newResult("clock", Warning, "%+.1f s from the other operators' median. The server corrects for it; enable NTP.", -status.ClockOffsetSeconds)
	}
	return newResult("clock", Passed, "%+.1f s from the other operators' median.", -status.ClockOffsetSeconds)
}

// checkPeerAddress dials every address of the name, so that a dead AAAA record shows.
func checkPeerAddress(ctx context.Context, address string) Result {
	if err := dialEachAddress(ctx, address); err != nil {
		return newResult("peer address", Warning, "%v. Check peer.address, DNS and the firewall; some routers refuse this from inside only.", err)
	}
	return newResult("peer address", Passed, "%s accepts connections from this machine.", address)
}

func dialEachAddress(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	addresses, err := net.DefaultResolver.LookupHost(ctx, host)
	if err != nil {
		return err
	}
	for _, resolved := range addresses {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(resolved, port))
		if err != nil {
			return err
		}
		_ = connection.Close() // Nothing was sent.
	}
	return nil
}

// checkInbound returns passed if another operator can dial the peer port. Audits also use the links that the server opened.
func checkInbound(ctx context.Context, call ControlCall, passed Result) Result {
	ctx, cancel := context.WithTimeout(ctx, 2*checkTimeout) // A peer waits 10 s for a port that drops its packets.
	defer cancel()
	var reason string
	if err := call(ctx, http.MethodGet, node.ControlInboundRoute, &reason); err != nil {
		return newResult(passed.Name, Warning, "%s The peer port was not tested: %v.", passed.Detail, err)
	} else if reason != "" {
		return newResult(passed.Name, Failed, "The peer port is closed from outside: %s.", reason)
	}
	return passed
}

// checkReachability relies on the auditors: a pass means that one reached this server and read from its public URL.
func checkReachability(status node.ControlStatus) Result {
	const name = "reachability"
	switch {
	case status.Cause == string(audit.CauseSelfAudited):
		return newResult(name, Warning, "No other operator audits this server, so nobody has tested it from outside.")
	case status.AuditorCount == 0 || status.Cause == string(audit.CauseAwaitingAudit):
		return newResult(name, Warning, "No verdicts yet. Repeat this check in a minute.")
	case 2*status.PassCount <= status.AuditorCount:
		return newResult(name, Failed, "Only %d of %d auditors at other operators pass this server. Open the peer and public ports.", status.PassCount, status.AuditorCount)
	default:
		return newResult(name, Passed, "%d of %d auditors at other operators reached this server and its public URL.", status.PassCount, status.AuditorCount)
	}
}
