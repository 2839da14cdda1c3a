// Package history defines the record of what clients sent to a mesh and received from it, and
// checks such records against the archive's promises. The product never links it.
//
// Invariant: a verdict depends only on the record. The package imports no code of the server, and
// derives each expected byte from the path and version that a client published.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
)

// Format is the value of [Header.Format].
const Format = "mirrormesh-history/1"

// MaxFileBytes bounds the size of a file in a record.
const MaxFileBytes = 16 << 20

// Millis is a Unix time or a duration, in milliseconds.
type Millis int64

// Header is the first line of a record. Events name a server by its index in Servers.
type Header struct {
	Format    string   `json:"format"`
	ArchiveID string   `json:"archive_id"`
	Servers   []Server `json:"servers"`
	// Acceleration divides the intervals of the default policy. It is at least 1.
	Acceleration int    `json:"acceleration"`
	PollInterval Millis `json:"sweep_interval_ms"`
	// HasExternalFaults is set if faults may be absent from the record.
	HasExternalFaults bool `json:"external_faults"`
}

// Server is a member of the mesh.
type Server struct {
	Name     string `json:"name"`
	Operator string `json:"operator"`
	IsVoter  bool   `json:"voter,omitempty"`
	Region   string `json:"region,omitempty"`
}

// Event is every later line of a record. It has one payload, observed between Start and End.
type Event struct {
	Start    Millis           `json:"start"`
	End      Millis           `json:"end"`
	Write    *Write           `json:"write,omitempty"`
	Read     *Read            `json:"read,omitempty"`
	Piece    *Piece           `json:"piece,omitempty"`
	Redirect *Redirect        `json:"redirect,omitempty"`
	Listing  *Listing         `json:"listing,omitempty"`
	Shared   *SharedOperation `json:"shared,omitempty"`
	Versions *SharedVersions  `json:"versions,omitempty"`
	Status   *Status          `json:"status,omitempty"`
	Epoch    *Epoch           `json:"epoch,omitempty"`
	View     *View            `json:"view,omitempty"`
	Evidence *Evidence        `json:"evidence,omitempty"`
	Holders  *Holders         `json:"holders,omitempty"`
	Fault    *Fault           `json:"fault,omitempty"`
}

// Write is a publish, replace, deletion or retirement, with all its retries. The versions of a path count
// from 1, and each starts after the previous one was acknowledged.
type Write struct {
	Path         string `json:"path"`
	Version      int    `json:"version"`
	Size         int64  `json:"size,omitempty"`
	IsRetirement bool   `json:"retirement,omitempty"`
	// RetiresAll extends a retirement to every earlier version of the path.
	RetiresAll bool `json:"retires_all,omitempty"`
	IsDeletion bool `json:"deletion,omitempty"`
	// Supersedes is set if the archive had format 2 before the write began, so that a version that
	// it replaces stays readable by hash. MaySupersede is set if it may have gained it during the write.
	Supersedes   bool `json:"supersedes,omitempty"`
	MaySupersede bool `json:"may_supersede,omitempty"`
	// Epoch acknowledged the write. If it is 0, the write may or may not take effect.
	Epoch uint64 `json:"epoch,omitempty"`
	// Error is that of the last failed attempt.
	Error string `json:"error,omitempty"`
	// CertifiedDigest is what the offline verifier found in the save certificate, if one was
	// fetched, or else the verifier's error.
	CertifiedDigest string `json:"certified_digest,omitempty"`
}

// The outcomes of a read.
const (
	OutcomeOK       = "ok"
	OutcomeNotFound = "not_found"
	OutcomeRetired  = "retired"
	OutcomeError    = "error"
)

// Read is one read through the library or, if Client is empty, by plain HTTP from Server.
type Read struct {
	Client string `json:"client,omitempty"`
	Server int    `json:"server,omitempty"`
	Path   string `json:"path"`
	// A read of Version names its Hash, "blake3" or "sha256", or an Epoch in which it was live.
	// Version is 0 for a read of the live file.
	Hash    string `json:"hash,omitempty"`
	Epoch   uint64 `json:"epoch,omitempty"`
	Version int    `json:"version,omitempty"`
	Offset  int64  `json:"offset,omitempty"`
	// Length is 0 for the rest of the file.
	Length  int64  `json:"length,omitempty"`
	Outcome string `json:"outcome"`
	Error   string `json:"error,omitempty"`
	// RetryAfter is the time to retry that came with an error because a server was busy.
	RetryAfter Millis `json:"retry_after_ms,omitempty"`
	// ByteCount and Digest describe the delivered bytes, after an error too.
	ByteCount int64  `json:"bytes,omitempty"`
	Digest    string `json:"digest,omitempty"`
	// IsFinal marks the read of a live file after the workload has ended, with its retries.
	IsFinal bool `json:"final,omitempty"`
	// EpochBefore and EpochAfter are the library client's newest epoch.
	EpochBefore uint64 `json:"epoch_before,omitempty"`
	EpochAfter  uint64 `json:"epoch_after,omitempty"`
}

// Piece is Server's answer of /v1/objects for one piece of the only version of Path.
type Piece struct {
	Server int    `json:"server"`
	Path   string `json:"path"`
	// MayFetch is set if the request let the server fetch the piece into its cache.
	MayFetch bool `json:"may_fetch,omitempty"`
	// ByteCount is 0 for the statuses 404 and 410.
	ByteCount int64 `json:"bytes,omitempty"`
}

// Redirect is an answer of the stable address. Server is -1 if Location is not the file's hash URL on any server.
type Redirect struct {
	Server   int    `json:"server"`
	Location string `json:"location,omitempty"`
}

// Listing is the content of Directory in Epoch, as a new client walked it.
type Listing struct {
	Directory string `json:"directory"`
	Epoch     uint64 `json:"epoch"`
	// Digests maps each name in Directory to the digest of its content.
	Digests map[string]string `json:"digests"`
}

// Status is the answer of /v1/status that each of Servers gave in one poll of the whole mesh.
type Status struct {
	Servers       []int  `json:"servers"`
	Epoch         uint64 `json:"epoch"`
	Root          string `json:"root"`
	VoterCount    int    `json:"voter_count"`
	ExcludedCount int    `json:"excluded_count,omitempty"`
}

// Epoch is Server's answer of /v1/epochs/Number. If Server is -1, a library client verified Root.
type Epoch struct {
	Server      int    `json:"server"`
	Number      uint64 `json:"number"`
	Root        string `json:"root"`
	Header      string `json:"header,omitempty"`
	Parent      string `json:"parent,omitempty"`
	SignerCount int    `json:"signer_count,omitempty"`
	VoterCount  int    `json:"voter_count,omitempty"`
}

// The letters of [View.States].
const (
	StateVerified          = 'v'
	StateUnverified        = 'u'
	StateFailedAudit       = 'f' // Unverified because an audit failed.
	StateProtocolViolation = 'c' // Unverified for misconduct, withholding or false verdicts.
	StateExcluded          = 'x'
	StateRemoved           = 'r'
)

// View is an observer's answer of /v1/servers.
type View struct {
	Observer int `json:"observer"`
	// States has one letter for each server. It is empty if it equals the observer's previous one.
	States string `json:"states,omitempty"`
	// Causes has the cause of each server in StateFailedAudit. Earlier recorders omit it.
	Causes map[int]string `json:"causes,omitempty"`
	// Relocated has the servers whose key answered the recorder at an attested URL other than the planned one.
	Relocated []int `json:"relocated,omitempty"`
}

// Evidence is an evidence file that Observer served against Accused.
type Evidence struct {
	Observer int    `json:"observer"`
	Accused  int    `json:"accused"`
	Kind     string `json:"kind,omitempty"`
	// Error is set if the offline verifier refused the file, or found that it accuses another server.
	Error string `json:"error,omitempty"`
}

// Holders is a change in an observer's count for Subject: a path, from /v1/holders, or a shard at
// risk, from /v1/status. The count stands until the next change.
type Holders struct {
	Observer int    `json:"observer"`
	Subject  string `json:"subject"`
	Count    int    `json:"count"`
	// Servers and ClaimedCount are known for a path, and RepairerCount for a shard.
	Servers       []int `json:"servers,omitempty"`
	ClaimedCount  int   `json:"claimed_count,omitempty"`
	RepairerCount int   `json:"repairer_count,omitempty"`
	// UnlistedOperators names the operator of each holder whose key was admitted after the genesis.
	UnlistedOperators []string `json:"unlisted_operators,omitempty"`
}

// The kinds of fault.
const (
	FaultDown      = "down"     // Stopped, paused or restarted.
	FaultStopping  = "stopping" // From SIGTERM until the exit. The server closes its listener in between.
	FaultPartition = "partition"
	FaultImpaired  = "impaired"
	FaultCheat     = "cheat"
	FaultOverload  = "overload" // A burst of reads or a crowd. It names no server.
)

// Fault is an injected fault that lasts from the event's Start to its End.
type Fault struct {
	Kind    string `json:"kind"`
	Servers []int  `json:"servers"`
	// Detail names the side of a partition, the impairment or the kind of cheat.
	Detail string `json:"detail,omitempty"`
	// DemandPercent is the demand of a burst over the capacity of all links. It is 0 for a crowd.
	DemandPercent int `json:"demand_percent,omitempty"`
}

// Record is the content of one recorder's file.
type Record struct {
	Header Header
	Events []Event
}

// GenerateContent returns the bytes of one version of path.
func GenerateContent(path string, version int, size int64) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d:%s", version, path))).Read(content) // It never fails.
	return content
}

// FormatDigest returns the record's form of a SHA-256 sum: its first 64 bits.
func FormatDigest(sum []byte) string { return hex.EncodeToString(sum[:8]) }

// ComputeDigest returns the record's digest of data.
func ComputeDigest(data []byte) string {
	sum := sha256.Sum256(data)
	return FormatDigest(sum[:])
}

// Parse reads a record. It refuses an unknown format, a truncated line and a value out of range.
func Parse(source io.Reader) (Record, error) {
	var record Record
	decoder := json.NewDecoder(source)
	if err := decoder.Decode(&record.Header); err != nil {
		return record, fmt.Errorf("header: %w", err)
	}
	if header := record.Header; header.Format != Format || header.Acceleration < 1 {
		return record, fmt.Errorf("header: format=%q acceleration=%d, expected %q and at least 1", header.Format, header.Acceleration, Format)
	}
	for {
		var event Event
		err := decoder.Decode(&event)
		if errors.Is(err, io.EOF) {
			return record, nil
		}
		if err == nil {
			err = event.validate(len(record.Header.Servers))
		}
		if err != nil {
			return record, fmt.Errorf("line %d: %w", len(record.Events)+2, err)
		}
		record.Events = append(record.Events, event)
	}
}

func (e Event) validate(serverCount int) error {
	var indexes []int
	if e.Write != nil && (e.Write.Size < 0 || e.Write.Size > MaxFileBytes) {
		return fmt.Errorf("size=%d must be from 0 to %d", e.Write.Size, MaxFileBytes)
	}
	if e.Read != nil {
		if min(e.Read.Offset, e.Read.Length, e.Read.ByteCount) < 0 || max(e.Read.Offset, e.Read.Length) > MaxFileBytes {
			return fmt.Errorf("offset=%d, length=%d and bytes=%d must be from 0 to %d", e.Read.Offset, e.Read.Length, e.Read.ByteCount, MaxFileBytes)
		}
		if e.Read.Version < 0 {
			return fmt.Errorf("version=%d must not be negative", e.Read.Version)
		}
		indexes = append(indexes, e.Read.Server)
	}
	if e.Piece != nil {
		indexes = append(indexes, e.Piece.Server)
	}
	if e.Redirect != nil && e.Redirect.Server != -1 {
		indexes = append(indexes, e.Redirect.Server)
	}
	if e.View != nil {
		if e.View.States != "" && len(e.View.States) != serverCount {
			return fmt.Errorf("states has %d letters, expected %d", len(e.View.States), serverCount)
		}
		indexes = append(indexes, e.View.Observer)
	}
	if e.Status != nil {
		indexes = append(indexes, e.Status.Servers...)
	}
	if e.Epoch != nil && e.Epoch.Server != -1 {
		indexes = append(indexes, e.Epoch.Server)
	}
	if e.Evidence != nil {
		indexes = append(indexes, e.Evidence.Observer, e.Evidence.Accused)
	}
	if e.Holders != nil {
		indexes = append(append(indexes, e.Holders.Observer), e.Holders.Servers...)
	}
	if e.Fault != nil {
		indexes = append(indexes, e.Fault.Servers...)
	}
	for _, index := range indexes {
		if index < 0 || index >= serverCount {
			return fmt.Errorf("server index=%d must be from 0 to %d", index, serverCount-1)
		}
	}
	return nil
}
