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
		if err == nil && (formatOperationKey(key[:OperationPrefixBytes], operation.PriorKey()) != key || !bytes.Equal(appendStagedOperation(nil, operation), value)) {
			t.Errorf("operation=%+v does not encode to key=%q value=%x", operation, key, value)
		}
	})
}

// The input follows docs/design/formats/changes.md.
func TestStageDigestIsThatOfTheSpecification(t *testing.T) {
	var contents StageContents
	for _, operation := range stagedExamples {
		contents.AddOperation(operation)
	}
	number := func(value byte) string { return string([]byte{7: value}) }
	object := stagedExamples[0].Object
	expected := StageContents{OperationCount: 2}
	for _, input := range []string{
		"a\x00" + number(1) + "\x01" + number(2) + string(object.ID[:]) + string(object.SHA256[:]) + number(1) + "\xff\xff\xff\xff\xff\xff\xff\xff",
		"b/c\x00" + number(3) + "\x02" + number(0) + "test",
	} {
		for index, value := range content.DescribeBytes([]byte("mirrormesh/staged-operation/1\x00" + input)).ID {
			expected.Digest[index] ^= value
		}
	}
	if actual := contents; actual != expected {
		t.Errorf("contents = %+v, expected %+v", actual, expected)
	}
}
