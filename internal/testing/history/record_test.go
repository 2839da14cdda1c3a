package history

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"
)

func encodeRecord(record Record) []byte {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	_ = encoder.Encode(record.Header) // These types always encode.
	for _, event := range record.Events {
		_ = encoder.Encode(event)
	}
	return buffer.Bytes()
}

func TestParseRefusesADamagedRecord(t *testing.T) {
	header := string(encodeRecord(Record{Header: newFixture().Header}))
	for text, expected := range map[string]string{
		``:                                    "header",
		`{"format":"mirrormesh-history/2"}`:   "format=",
		header + `{"start":1,"re`:             "line 2",
		header + `{"status":{"servers":[9]}}`: "index=9",
		header + `{"view":{"states":"v"}}`:    "1 letters",
		header + `{"write":{"size":-1}}`:      "size=-1",
	} {
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%q) = %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestParseFault(t *testing.T) {
	servers := newFixture().Header.Servers
	expected := Event{Start: 1500, End: 3000, Fault: &Fault{Kind: FaultCheat, Detail: "drop-files", Servers: []int{8, 2, 3, 0}}}
	if actual, err := ParseFault("cheat=drop-files:1.5:3:s8,2-3,0", servers); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("ParseFault = %+v, %v, expected %+v", actual.Fault, err, expected.Fault)
	}
	servers[2].Region, servers[5].Region = "eu", "eu"
	for text, expected := range map[string][]int{"down:1:2:eu,0": {2, 5, 0}, "down:1:2:all": {0, 1, 2, 3, 4, 5, 6, 7, 8}} {
		if actual, err := ParseFault(text, servers); err != nil || !reflect.DeepEqual(actual.Fault.Servers, expected) {
			t.Errorf("ParseFault(%q) = %+v, %v, expected servers=%v", text, actual.Fault, err, expected)
		}
	}
	for _, text := range []string{"down:1:2", "crash:1:2:0", "down:2:1:0", "down:1:2:9", "down:1:2:", "down:NaN:2:0"} {
		if _, err := ParseFault(text, servers); err == nil {
			t.Errorf("ParseFault(%q) succeeded", text)
		}
	}
}

func FuzzParse(f *testing.F) {
	seed := newFixture()
	seed.deleteEvents(func(event Event) bool { return (event.Status != nil || event.View != nil) && toSeconds(&event) != 20 })
	f.Add(encodeRecord(seed.Record))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := Parse(bytes.NewReader(data)); err == nil {
			if _, err := Parse(bytes.NewReader(encodeRecord(record))); err != nil {
				t.Errorf("an accepted record was refused after encoding: %v", err)
			}
		}
	})
}
