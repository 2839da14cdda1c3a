package changeset

import (
	"bytes"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

var stagedExamples = []Operation{
	{Kind: Add, Path: "a", Prior: Version{1, 2}, Object: content.DescribeBytes([]byte("x")), ModifiedUnix: -1},
	{Kind: Retire, Path: "b/c", Prior: Version{AddedEpoch: 3}, Reason: "test"},
}

func FuzzParseStagedOperation(f *testing.F) {
	for _, operation := range stagedExamples {
		f.Add(formatOperationKey(StageID{}.FormatOperationPrefix(), operation.PriorKey()), appendStagedOperation(nil, operation))
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		operation, err := ParseStagedOperation(manifest.Row{Key: key, Value: value})
		if err == nil && (formatOperationKey(key[:stagedPathOffset], operation.PriorKey()) != key || !bytes.Equal(appendStagedOperation(nil, operation), value)) {
			t.Errorf("operation=%+v does not encode to key=%q value=%x", operation, key, value)
		}
	})
}

// The input follows docs/design/formats/changes.md.
func TestStageDigestIsThatOfTheSpecification(t *testing.T) {
	var hasher StageHasher
	for _, operation := range stagedExamples {
		hasher.AddOperation(operation)
	}
	number := func(value byte) string { return string([]byte{7: value}) }
	object := stagedExamples[0].Object
	input := "mirrormesh/stage-contents/1\x00" +
		"a\x00" + number(1) + "\x00\x00" + "\x01" + number(2) + string(object.ID[:]) + string(object.SHA256[:]) + number(1) + "\xff\xff\xff\xff\xff\xff\xff\xff" +
		"b/c\x00" + number(3) + "\x00\x04" + "\x02" + number(0) + "test"
	if actual, expected := hasher.Sum(), (StageContents{2, content.DescribeBytes([]byte(input)).ID}); actual != expected {
		t.Errorf("Sum = %+v, expected %+v", actual, expected)
	}
}
