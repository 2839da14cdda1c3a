package main

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

func TestStaleWarningIgnoresTheDurationOfACommand(t *testing.T) {
	f := newReaderFixture(t, 1)
	f.Publish(map[string][]byte{"file": {1}})
	f.run(exitSuccess, "ls") // The cache now has the epoch.
	startTime := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(startTime))
		for _, expected := range []bool{false, true} {
			var diagnostics bytes.Buffer
			err := (&globalOptions{}).runWithClient(&diagnostics, func(*client.Client) error {
				time.Sleep(time.Hour)
				return nil
			})
			if err != nil || (diagnostics.Len() > 0) != expected {
				t.Errorf("runWithClient = %v with diagnostics=%q, expected hasWarning=%t", err, &diagnostics, expected)
			}
		}
	})
}
