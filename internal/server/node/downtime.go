package node

import (
	"os"
	"path/filepath"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
)

// lastUseName is the file with the local time at which the server last ran. A modification time would
// not survive every kind of restore.
const lastUseName = "last-use"

// recordUse writes that file. It waits until the server may vote,
// so that a restart does not shorten the delay before that.
func (n *node) recordUse(s *Services) {
	select {
	case <-s.Catchup.ReadyToVote():
	default:
		return
	}
	// The text has a fixed length. A failed or lost write only delays the next start.
	if file, err := os.OpenFile(filepath.Join(n.config.DataDirectory, lastUseName), os.O_WRONLY|os.O_CREATE, 0o644); err == nil {
		_, _ = file.WriteString(time.Now().UTC().Format(time.RFC3339))
		_ = file.Close()
	}
}

// measureDowntime returns the time since the last use of the data directory, whose ledger is at state,
// less the interval at which that is recorded. A clock that is behind it counts alike.
func (n *node) measureDowntime(state *ledger.State) time.Duration {
	downtime := time.Since(state.Header.Time()).Abs()
	text, _ := os.ReadFile(filepath.Join(n.config.DataDirectory, lastUseName))
	if usedAt, err := time.Parse(time.RFC3339, string(text)); err == nil {
		downtime = min(downtime, time.Since(usedAt).Abs())
	}
	return max(0, downtime-volumeCheckInterval)
}
