package model

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
)

// MergeOptions configures Publisher.MergeAbandonedHistories.
type MergeOptions struct {
	// FetchPlan sends choices as JSON to the server's admin listener, and decodes its answer into plan.
	FetchPlan func(ctx context.Context, choices, plan any) error
	// Overwrite lists the files and directories in which the lost changes that need a decision are repeated,
	// and Keep those in which the archive's versions stay. "/" is the root, and the longest match applies.
	// A lost addition to a kept directory other than the root is saved under recovered/.
	Overwrite, Keep []string
	// FindLocalCopy returns the file in which that server may store the content with id.
	FindLocalCopy func(id identity.Hash) string
	// SkipMissing gives up the files of which every active server has answered that it has no intact copy.
	SkipMissing bool
	// IgnoreLaterHistories merges although another server reports a lost retirement, or does not answer.
	IgnoreLaterHistories bool
	// DryRun describes the merge, and changes nothing.
	DryRun bool
}

// MergeResult lists paths by what a merge has done to them.
type MergeResult struct {
	// HistoryCount is 0 if the server had nothing to merge.
	HistoryCount int `json:"history_count"`
	// LastEpochs has the last epoch of each of those histories, and Unreadable describes each that the server cannot read whole.
	LastEpochs []uint64 `json:"last_epochs"`
	Unreadable []string `json:"unreadable"`
	Saved      []string `json:"saved"`
	Deleted    []string `json:"deleted"`
	Retired    []string `json:"retired"`
	// Undecided lists the lost changes that need a decision, at a path that neither Overwrite nor Keep matches.
	Undecided []UndecidedChange `json:"undecided"`
	// LeftRetired lists the lost saves whose content another history has retired.
	LeftRetired []string `json:"left_retired"`
	// Missing lists the files of which no server has an intact copy.
	Missing   []string        `json:"missing"`
	Conflicts []MergeConflict `json:"conflicts"`
	// OtherChanges describes what only its signers can repeat: changes of members and settings, purges and tags.
	OtherChanges []string `json:"other_changes"`
}

// UndecidedChange is a lost change that could undo what a later command has confirmed.
type UndecidedChange struct {
	Path string `json:"path"`
	// Change is "replaced", "deleted" or "retired"; "added", to a top-level directory that the archive has changed; or "republished",
	// if an earlier merge has retired content that the lost history still has.
	Change string `json:"change"`
}

// MergeConflict is a path that both histories have changed, or that [MergeOptions.Keep] matches. The archive keeps its own state.
type MergeConflict struct {
	Path string `json:"path"`
	// SavedAs is the path of the lost version, or empty if the abandoned history deleted or retired Path.
	SavedAs string `json:"saved_as,omitempty"`
}

// SourceFile is a file to publish.
type SourceFile struct {
	// Path is the path in the archive.
	Path string
	Size int64
	// ModifiedTime is recorded if it is in the years 1 to 9999.
	ModifiedTime time.Time
	// SHA256, if not zero, is the hash that the contents must have.
	SHA256 identity.Hash
	// BLAKE3, if it and SHA256 are not zero, spares the call hashing the contents. The holders check both.
	BLAKE3 identity.Hash
	// Open returns the contents. It is called several times, concurrently, and again after the upload.
	// An error ends the publication, so Open can report a source that has changed.
	// If the result has a method Prefetch(), an upload opens up to 32 small files early and calls it, which must not block.
	Open func() (io.ReadCloser, error)
}

// Action says what a publication does to one path.
type Action string

// The actions.
const (
	ActionAdd       Action = "add"
	ActionReplace   Action = "replace"
	ActionUnchanged Action = "unchanged"
	ActionDelete    Action = "delete"
)

// PublishedFile is the outcome for one [SourceFile]. In a dry run the hashes of an added file may be zero.
type PublishedFile struct {
	Path   string        `json:"path"`
	Action Action        `json:"action"`
	Size   int64         `json:"size"`
	BLAKE3 identity.Hash `json:"blake3,omitzero"`
	SHA256 identity.Hash `json:"sha256,omitzero"`
	// Restored is set for an unchanged file that is uploaded again to the holders that lack it.
	Restored bool `json:"restored,omitzero"`
}

// PublishOptions configures Publisher.Publish. The zero value is usable.
type PublishOptions struct {
	// Replace allows new content for a path that exists. The old version stays readable by epoch and by hash.
	Replace bool
	// Directory, if set, is the directory ("/" for the root) whose whole contents the files are.
	// Its other paths are extra: they are an [*ExtraPathsError] unless Delete is set.
	Directory string
	// Delete deletes the extra paths. Their versions stay readable by epoch and by hash.
	Delete bool
	// ExcludedPatterns match the paths that are never extra. Each is a glob for a whole path in the archive, in
	// which ** matches any number of directories. There are at most 256, of 5,120 bytes and 256 alternatives each.
	ExcludedPatterns []string
	// IsExcluded, if not nil, reports whether a further path is never extra. The voters cannot evaluate
	// it, so each change of such a path by another publisher makes the call plan again.
	IsExcluded func(path string) bool
	// AllowRetired allows the bytes of a retired version, which are otherwise a [*RetiredError]: at that version's
	// path, and at any other unless a readable version has them too. An empty file is always allowed.
	AllowRetired bool
	// AllowPurged allows content that the admins have purged. It implies AllowRetired.
	AllowPurged bool
	// Restore uploads every unchanged file to the ranked holders that lack it. Without it, only
	// a file of which fewer than two operators verify a copy, or a sample of one above 4 MiB, is uploaded again.
	Restore bool
	// RevertsVersions means that the files are earlier versions of their paths. The call then plans again, and so iterates
	// the files again, if any version of those paths is retired before its epoch. A file at the path of Directory is then extra too.
	RevertsVersions bool
	// Incremental makes each batch of new paths readable by itself, as for the first import of a whole archive.
	// Replacements and deletions follow in one epoch.
	Incremental bool
	// MaxListedCount, if positive, limits each list of the result to that many changed files.
	MaxListedCount int
	// OnPlanned, if not nil, gets every outcome in byte order of the paths, whatever MaxListedCount is, with only the hashes that
	// are known by then. Each plan of the call starts again at index 0, and the last one counts.
	OnPlanned func(index int, file PublishedFile)
	// OnRestored, if not nil, gets the paths that RestoredCount counts, one at a time.
	OnRestored func(path string)
	// CheckSource, if not nil, is called after the uploads and before the last change is submitted. Its error ends the call.
	CheckSource func(context.Context) error
	// DryRun checks everything and changes nothing.
	DryRun bool
	// OnProgress is called with the files and bytes that were just found saved or staged.
	OnProgress func(fileCount int, byteCount int64)
}

// PublishResult describes a publication.
type PublishResult struct {
	// Epoch is a certified epoch that has every file and no extra path, except after a dry run. If it is
	// a past epoch whose certificate no server supplies, only its Number is set.
	Epoch Epoch
	// Files are in the order of the source files.
	Files []PublishedFile
	// Deleted describes the last version of each extra path that was deleted.
	Deleted []PublishedFile
	// The counts include the files that MaxListedCount leaves out. RestoredCount is a part of UnchangedCount.
	AddedCount, ReplacedCount, UnchangedCount, DeletedCount, RestoredCount int
	// BaseURL, followed by an escaped path, is the permanent URL of a file or a directory in Epoch.
	// Its host is the archive's address or, if there is none, a server. It is empty after a dry run.
	BaseURL string
	// Room is set after a dry run that would upload a file.
	Room *Room
}

// Room compares the space for all copies of the new files with what the servers report as free.
type Room struct {
	// IsSufficient is set if every ranked holder of those files has reported enough space.
	IsSufficient   bool  `json:"sufficient"`
	RequiredBytes  int64 `json:"required_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
	// ShortServers and UnansweredServers are the other ranked holders.
	ShortServers      []ServerRoom `json:"short_servers"`
	UnansweredServers []string     `json:"unanswered_servers"`
}

// ServerRoom is one server's part of a [Room].
type ServerRoom struct {
	Name           string `json:"name"`
	RequiredBytes  int64  `json:"required_bytes"`
	AvailableBytes int64  `json:"available_bytes"`
}

// maxNamedPathCount bounds the paths and failures in the text of an error.
const maxNamedPathCount = 20

// ExtraPathsError reports the paths under PublishOptions.Directory that the published files lack.
type ExtraPathsError struct {
	// Paths holds the first 10,000 of them, and Count is their number.
	Paths []string
	Count int
}

// Error names the first paths.
func (e *ExtraPathsError) Error() string {
	names := fmt.Sprintf("%q", e.Paths[:min(len(e.Paths), maxNamedPathCount)])
	if omittedCount := e.Count - maxNamedPathCount; omittedCount > 0 {
		names += fmt.Sprintf(" and %d more", omittedCount)
	}
	return fmt.Sprintf("%v: the archive has paths that the source lacks: %s; pass --delete to delete them, or --keep-extra to keep them", ErrConflict, names)
}

// Unwrap returns [ErrConflict].
func (e *ExtraPathsError) Unwrap() error { return ErrConflict }

// UnansweredError means that versions were not found, and that not every server could be asked for them.
type UnansweredError struct{ Failures []error }

// Error names the first servers.
func (e *UnansweredError) Error() string {
	return fmt.Sprintf("%v: %d servers gave no answer, and may store the missing versions; repeat the command when they are online: %v",
		ErrUnavailable, len(e.Failures), errors.Join(e.Failures[:min(len(e.Failures), maxNamedPathCount)]...))
}

// Unwrap returns [ErrUnavailable].
func (e *UnansweredError) Unwrap() error { return ErrUnavailable }

// RetireOptions configures Publisher.PlanRetirement. The zero value selects the live version of one file.
type RetireOptions struct {
	// Recursive selects every file under the path.
	Recursive bool
	// Epoch, if not 0, selects the versions of that epoch instead of the live ones.
	Epoch uint64
	// AllVersions selects the live and every earlier version.
	AllVersions bool
	// OldVersions selects every version but the live one.
	OldVersions bool
	// AllowPartialZarr allows a part of a Zarr store, whose readers may substitute the fill value for a retired chunk.
	AllowPartialZarr bool
	// DryRun certifies nothing. Otherwise the plan first certifies a fence of the path, after which no
	// change that an earlier call has abandoned can add a version.
	DryRun bool
}

// Stage describes the certified batches of a large call of Publisher.Publish or Publisher.Retire that has not ended.
// No reader sees them. Repeating the call resumes it.
type Stage struct {
	Name           string `json:"name"`
	OperationCount uint64 `json:"operation_count"`
	// ByteCount totals the files that it adds.
	ByteCount uint64 `json:"byte_count"`
	// UpdatedTime is that of the last batch. Without another, the archive discards the stage after ExpiryTime.
	UpdatedTime time.Time `json:"updated_time"`
	ExpiryTime  time.Time `json:"expiry_time"`
}
