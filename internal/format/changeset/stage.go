package changeset

import (
	"cmp"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// A stage collects the operations of a publication that is too large for one set. They are certified
// in the table, where they have no effect on the manifest, until one small change commits them all.
const (
	// MaxStageCount and MaxStagedOperationCount bound the stages of one publisher, and the operations in all of them.
	MaxStageCount           = 64
	MaxStagedOperationCount = 1 << 22
	// MaxStageNameBytes leaves room for a path.
	MaxStageNameBytes = manifest.MaxPathBytes + 128
	// StageLifetime is the time after its last batch at which a stage expires.
	StageLifetime = 30 * 24 * time.Hour

	// StagePrefix starts the key of the table row of each [Stage], and StagedOperationPrefix that of each of its operations.
	StagePrefix           = "S"
	StagedOperationPrefix = "s"
	// junctionPrefix starts the key of each path that a commit must check for being both a file and a directory.
	junctionPrefix = "j"
)

// StageAction selects what a [StageChange] does.
type StageAction uint8

// The actions.
const (
	// StageBatch puts the publication's operations into the stage, which it creates if necessary.
	StageBatch StageAction = iota + 1
	// StageCommit applies the staged operations as if they were the publication's, and ends the stage.
	StageCommit
	// StageDiscard ends the stage.
	StageDiscard
)

// StageChange makes a publication act on one stage of its publisher. Fields that its action does not use are zero.
type StageChange struct {
	Action StageAction `cbor:"1,keyasint"`
	Name   string      `cbor:"2,keyasint"`
	// Removed holds the [Operation.PriorKey] of each operation that a batch removes, if the stage has it.
	Removed []manifest.Key `cbor:"3,keyasint,omitempty"`
	// Contents, in a commit, must describe the staged operations. So a commit never applies those of another command.
	Contents StageContents `cbor:"4,keyasint,omitzero"`
	// Owner, in a batch, names its command. It must not precede that of the stage, which it then becomes.
	Owner StageOwner `cbor:"5,keyasint,omitzero"`
}

// StageOwner orders the commands that write one stage, by the epoch and then the time at which each began to.
// Without it, two commands with different sources could overwrite each other's operations for ever.
type StageOwner struct {
	Epoch    uint64 `cbor:"1,keyasint"`
	UnixNano int64  `cbor:"2,keyasint"`
}

func (o StageOwner) precedes(other StageOwner) bool {
	return cmp.Or(cmp.Compare(o.Epoch, other.Epoch), cmp.Compare(o.UnixNano, other.UnixNano)) < 0
}

// endsStage accepts a nil change.
func (c *StageChange) endsStage() bool { return c != nil && c.Action != StageBatch }

// validateStageChange checks the part of publication that concerns its stage, without reference to any state.
func validateStageChange(publication Publication) error {
	change := publication.Stage
	switch {
	case change.Action < StageBatch || change.Action > StageDiscard:
		return fmt.Errorf("action=%d must be between %d and %d", change.Action, StageBatch, StageDiscard)
	case change.Name == "" || len(change.Name) > MaxStageNameBytes || !utf8.ValidString(change.Name):
		return fmt.Errorf("its name must have 1 to %d bytes of UTF-8", MaxStageNameBytes)
	case change.endsStage() != (len(publication.Operations)+len(change.Removed) == 0):
		return fmt.Errorf("action=%d: a batch, and nothing else, has operations or removed keys", change.Action)
	case len(change.Removed) > maxFormat2OperationCount:
		return fmt.Errorf("removedCount=%d exceeds the limit of %d", len(change.Removed), maxFormat2OperationCount)
	case (change.Action == StageCommit) != (change.Contents != StageContents{}):
		return fmt.Errorf("action=%d: a commit, and nothing else, has contents", change.Action)
	case change.endsStage() && change.Owner != StageOwner{}:
		return fmt.Errorf("action=%d has no owner", change.Action)
	case change.Action != StageCommit && publication.Precondition != nil:
		return fmt.Errorf("action=%d has no precondition", change.Action)
	}
	isTouched := map[manifest.Key]bool{}
	for _, operation := range publication.Operations {
		if operation.Kind == Restore {
			return fmt.Errorf("kind=%s cannot be staged", operation.Kind)
		}
		if len(change.Removed) > 0 {
			isTouched[operation.PriorKey()] = true
		}
	}
	for _, key := range change.Removed {
		if err := manifest.ValidatePath(key.Path); err != nil {
			return err
		}
		if isTouched[key] {
			return fmt.Errorf("path=%.200q addedEpoch=%d occurs twice", key.Path, key.AddedEpoch)
		}
		isTouched[key] = true
	}
	return nil
}

// StageID names a stage.
type StageID struct {
	Publisher signing.PublicKey `cbor:"1,keyasint"`
	Name      string            `cbor:"2,keyasint"`
}

// Stage is the certified summary of a stage. It exists while the stage has an operation.
type Stage struct {
	ID       StageID       `cbor:"1,keyasint"`
	Contents StageContents `cbor:"2,keyasint"`
	// ByteCount totals the objects of the operations, modulo 2^64.
	ByteCount uint64 `cbor:"3,keyasint"`
	// UpdatedUnixMilli is the time of the epoch of the last batch.
	UpdatedUnixMilli int64 `cbor:"4,keyasint"`
	// Owner is the last of those of its batches.
	Owner StageOwner `cbor:"5,keyasint"`
	// BaseEpoch is the parent of the first batch, and Directory the deepest one above every path that a batch has had.
	BaseEpoch uint64 `cbor:"6,keyasint"`
	Directory string `cbor:"7,keyasint"`
}

// GetExpiryTime returns the time after which an epoch discards s.
func (s Stage) GetExpiryTime() time.Time {
	return time.UnixMilli(s.UpdatedUnixMilli).Add(StageLifetime)
}

// FormatStagePrefix returns the prefix of the keys of the [Stage] rows of publisher.
func FormatStagePrefix(publisher signing.PublicKey) string { return StagePrefix + string(publisher[:]) }

func (i StageID) computeHash() string {
	digest := signing.HashValue("stage/1", i)
	return string(digest[:])
}

func (i StageID) formatKey() string { return FormatStagePrefix(i.Publisher) + i.computeHash() }

func (i StageID) formatJunctionPrefix() string { return junctionPrefix + i.computeHash() }

// ParseStage decodes a row with [StagePrefix].
func ParseStage(row manifest.Row) (Stage, error) { return signing.Decode[Stage](row.Value) }

// scanRows is [manifest.Table.Scan] until visit fails.
func scanRows(table manifest.Table, prefix, after string, visit func(manifest.Row) error) (failure error) {
	err := table.Scan(prefix, after, func(row manifest.Row) bool { failure = visit(row); return failure == nil })
	return cmp.Or(err, failure)
}

// listStages returns the stages whose keys start with prefix.
func listStages(table manifest.Table, prefix string) (stages []Stage, _ error) {
	err := scanRows(table, prefix, "", func(row manifest.Row) error {
		stage, err := ParseStage(row)
		stages = append(stages, stage)
		return err
	})
	return stages, err
}

// ListStages returns every stage of table.
func ListStages(table manifest.Table) ([]Stage, error) { return listStages(table, StagePrefix) }

// MeasureLargestStage returns the highest number of operations that a stage of table has.
func MeasureLargestStage(table manifest.Table) (operationCount uint64, _ error) {
	stages, err := listStages(table, StagePrefix)
	for _, stage := range stages {
		operationCount = max(operationCount, stage.Contents.OperationCount)
	}
	return operationCount, err
}

// findStage returns the stage with id, which is empty if the table lacks it.
func findStage(table manifest.Table, id StageID) (Stage, error) {
	row, ok, err := table.Get(id.formatKey())
	if !ok {
		return Stage{ID: id}, err
	}
	return ParseStage(row)
}
