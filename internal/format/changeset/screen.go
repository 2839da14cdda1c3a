package changeset

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// GetLastValidEpoch returns that field of the publication, or 0 if it is malformed. It reads no later field, and checks no signature.
func (c *FileChange) GetLastValidEpoch() uint64 {
	_, lastValidEpoch := c.readFirstField()
	return lastValidEpoch
}

// stageFieldKey is the CBOR key of [Publication.Stage].
const stageFieldKey = 10

// EndsStage reports whether the publication commits or discards a stage. It checks no signature.
func (c *FileChange) EndsStage() bool {
	if reader, _ := c.readFirstField(); reader.readOperationCount() > 0 {
		return false
	}
	fields, _ := signing.Decode[map[int]cbor.RawMessage](c.Publication.Payload)
	stage, err := signing.Decode[StageChange](fields[stageFieldKey])
	return err == nil && stage.endsStage()
}

// Screen is [State.Check], except that it accepts a file change of format 4 as soon as a publisher's
// signature is valid, and the publication is neither expired nor certified. So it is cheap, and refuses
// forged and replayed changes, but what it accepts may be invalid. It also returns [FileChange.GetLastValidEpoch] of a file change.
func (s State) Screen(change Change) (lastValidEpoch uint64, err error) {
	if change.Files == nil {
		return 0, s.Check(change)
	}
	if err := s.checkPublisher(change.Files); err != nil {
		return 0, err
	}
	lastValidEpoch = change.Files.GetLastValidEpoch()
	if change.Files.BaseEpoch == nil {
		return lastValidEpoch, s.Check(change)
	}
	return lastValidEpoch, s.checkBase(change.Files, lastValidEpoch)
}
