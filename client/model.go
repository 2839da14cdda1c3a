package client

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
)

// The arguments and results of the methods. Package [model] documents them.
//
//nolint:revive // The comments are at the definitions.
type (
	AuditOutcome     = model.AuditOutcome
	AuditOptions     = model.AuditOptions
	AuditResult      = model.AuditResult
	Options          = model.Options
	Difference       = model.Difference
	Epoch            = model.Epoch
	RetiredError     = model.RetiredError
	Child            = model.Child
	ListOptions      = model.ListOptions
	MergeOptions     = model.MergeOptions
	MergeResult      = model.MergeResult
	UndecidedChange  = model.UndecidedChange
	MergeConflict    = model.MergeConflict
	Mirror           = model.Mirror
	SourceFile       = model.SourceFile
	Action           = model.Action
	PublishedFile    = model.PublishedFile
	PublishOptions   = model.PublishOptions
	PublishResult    = model.PublishResult
	Room             = model.Room
	ServerRoom       = model.ServerRoom
	ExtraPathsError  = model.ExtraPathsError
	UnansweredError  = model.UnansweredError
	RetireOptions    = model.RetireOptions
	Stage            = model.Stage
	ReadOptions      = model.ReadOptions
	ReadResult       = model.ReadResult
	Range            = model.Range
	File             = model.File
	Signer           = model.Signer
	Tag              = model.Tag
	VersionState     = model.VersionState
	Version          = model.Version
	ContentAt        = model.ContentAt
	FileRequest      = model.FileRequest
	ReadFilesOptions = model.ReadFilesOptions
	SnapshotOptions  = model.SnapshotOptions
	Selection        = model.Selection
	CacheOptions     = model.CacheOptions
	CacheStatistics  = model.CacheStatistics
)

// Errors that callers branch on. Test for them with [errors.Is].
var (
	ErrNotFound        = model.ErrNotFound
	ErrUnknownEpoch    = model.ErrUnknownEpoch
	ErrRetired         = model.ErrRetired
	ErrSkippedEpoch    = model.ErrSkippedEpoch
	ErrUnavailable     = model.ErrUnavailable
	ErrUnconfirmed     = model.ErrUnconfirmed
	ErrVerification    = model.ErrVerification
	ErrInvalidArgument = model.ErrInvalidArgument
	ErrConflict        = model.ErrConflict
	ErrPurged          = model.ErrPurged
)

// The constants of package [model].
const (
	DefaultAuditSampleCount = model.DefaultAuditSampleCount
	MaxAuditSampleCount     = model.MaxAuditSampleCount
	AuditPassed             = model.AuditPassed
	AuditEvidence           = model.AuditEvidence
	AuditLoss               = model.AuditLoss
	AuditWrongBytes         = model.AuditWrongBytes
	AuditUnanswered         = model.AuditUnanswered
	ActionAdd               = model.ActionAdd
	ActionReplace           = model.ActionReplace
	ActionUnchanged         = model.ActionUnchanged
	ActionDelete            = model.ActionDelete
	StateLive               = model.StateLive
	StateSuperseded         = model.StateSuperseded
	StateRestorable         = model.StateRestorable
	StateRetired            = model.StateRetired
	StatePurged             = model.StatePurged
)

// RetryAfter returns the time after which the busy or capped mirrors that caused err expect to have room,
// or 0 if err has another cause, such as mirrors that are starting.
func RetryAfter(err error) time.Duration { return model.RetryAfter(err) }

// ParseRange parses "FIRST-LAST" (both inclusive), "FIRST-" or "-LENGTH", as in an HTTP Range header.
func ParseRange(text string) (Range, error) { return model.ParseRange(text) }
