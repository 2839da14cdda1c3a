package history

import (
	"math"
	"slices"
)

// The kinds of [SharedOperation].
const (
	SharedPublish   = "publish"
	SharedRetire    = "retire"
	SharedRead      = "read"
	SharedList      = "list"
	SharedPlainRead = "plain_read"
)

// SharedOperation is a successful write or an answer about Path, which several writers change
// concurrently. Except for a plain read, a new library client made it.
type SharedOperation struct {
	Path string `json:"path"`
	Kind string `json:"kind"`
	// Digest is that of the content published or found. It is empty for a retirement, and for the answers
	// "not found" and "retired".
	Digest string `json:"digest,omitempty"`
	// Epoch is the one that a write reported.
	Epoch uint64 `json:"epoch,omitempty"`
	// IsUnconfirmed is set if the answer said that its epoch may not be the newest.
	IsUnconfirmed bool `json:"unconfirmed,omitempty"`
}

// SharedVersions lists every version that a shared path has had, after its last operation.
type SharedVersions struct {
	Path     string          `json:"path"`
	Versions []SharedVersion `json:"versions"`
}

// SharedVersion was live from AddedEpoch until before EndedEpoch, which is 0 if it still is.
type SharedVersion struct {
	Digest     string `json:"digest"`
	AddedEpoch uint64 `json:"added_epoch"`
	EndedEpoch uint64 `json:"ended_epoch,omitempty"`
}

// findLiveVersion returns the zero version if the path had none in epoch.
func (v *SharedVersions) findLiveVersion(epoch uint64) SharedVersion {
	for _, version := range v.Versions {
		if version.AddedEpoch <= epoch && (version.EndedEpoch == 0 || epoch < version.EndedEpoch) {
			return version
		}
	}
	return SharedVersion{}
}

// hadDigest reports whether the path had digest, or no file if that is empty, in an epoch from first to last.
func (v *SharedVersions) hadDigest(digest string, first, last uint64) bool {
	isMatch := func(epoch uint64) bool {
		return first <= epoch && epoch <= last && v.findLiveVersion(epoch).Digest == digest
	}
	return isMatch(first) || slices.ContainsFunc(v.Versions, func(version SharedVersion) bool {
		return isMatch(version.AddedEpoch) || isMatch(version.EndedEpoch)
	})
}

// checkSharedPaths compares each operation on a shared path with the certified versions of that path.
func (c *checker) checkSharedPaths() {
	var writes []*Event
	versionsByPath := map[string]*SharedVersions{}
	for _, event := range c.events {
		if event.Versions != nil {
			versionsByPath[event.Versions.Path] = event.Versions
		} else if event.Shared != nil && event.Shared.Epoch != 0 {
			writes = append(writes, event)
		}
	}
	for _, event := range c.events {
		if event.Shared != nil && versionsByPath[event.Shared.Path] != nil {
			c.checkSharedOperation(event, versionsByPath[event.Shared.Path], writes)
		}
	}
}

func (c *checker) checkSharedOperation(event *Event, versions *SharedVersions, writes []*Event) {
	operation, knownBy := event.Shared, event.Start-c.clockSkew
	// The operation saw no epoch before first. A write that began later was confirmed in last or after it.
	first, last := uint64(0), uint64(math.MaxUint64)
	for _, write := range writes {
		if write.End < knownBy {
			first = max(first, write.Shared.Epoch)
		} else if write.Start > event.End+c.clockSkew {
			last = min(last, write.Shared.Epoch)
		}
	}
	promise, isKept := PromiseCurrentOrMarked, versions.hadDigest(operation.Digest, first, max(first, last))
	live := versions.findLiveVersion(max(first, operation.Epoch))
	switch {
	case operation.Kind == SharedPublish:
		promise, isKept = PromiseTrueSuccess, live.Digest == operation.Digest && versions.findLiveVersion(operation.Epoch).Digest == operation.Digest
	case operation.Kind == SharedRetire:
		promise, isKept = PromiseTrueSuccess, live.Digest == "" || live.AddedEpoch > first // A concurrent writer may add a version.
	case operation.Digest == "":
		promise = PromiseTrueAbsence
	case operation.IsUnconfirmed:
		isKept = versions.hadDigest(operation.Digest, 0, max(first, last))
	}
	c.report.addCase(promise)
	if !isKept {
		c.reportViolation(promise, event, "%s of %s gave digest=%q epoch=%d, after epoch %d was acknowledged and while the path had digest=%q",
			operation.Kind, operation.Path, operation.Digest, operation.Epoch, first, live.Digest)
	}
}
