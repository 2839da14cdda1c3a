package epoch

import (
	"errors"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// failingApplication proposes one header, and its first failureCount checks fail as they do without a free descriptor.
type failingApplication struct {
	testApplication
	failureCount int
}

func (*failingApplication) BuildProposal(bool, int) (certificate.Header, []byte, error) {
	return newHeader(1), []byte{1}, nil
}

func (a *failingApplication) CheckProposal(header certificate.Header, changeSet []byte) error {
	if a.failureCount > 0 {
		a.failureCount--
		return errors.New("too many open files")
	}
	return a.testApplication.CheckProposal(header, changeSet)
}

// A sole voter ends no round while it awaits its witness, so no new round repeats the witness's check.
func TestWitnessRepeatsACheckThatHasFailed(t *testing.T) {
	for failureCount := range 4 {
		machines := map[signing.PublicKey]*Machine{}
		for index, key := range testArchive.ServerKeys[:2] {
			machines[key.Public()] = New(Config{
				Key: key.Public(), Incarnation: signing.Incarnation{9}, Signatures: NewSignatures(testArchive.ID, key),
				Application: &failingApplication{failureCount: index * failureCount}, RoundTimeout: time.Second, EpochInterval: time.Minute,
			}, State{})
		}
		var now time.Duration
		var isCertified bool
		var queue []func()
		var deliverEffects func(from signing.PublicKey, effects Effects)
		deliverEffects = func(from signing.PublicKey, effects Effects) {
			isCertified = isCertified || len(effects.Decisions) > 0
			for _, envelope := range append(effects.Messages, effects.MessagesAfterSave...) {
				for _, to := range envelope.To {
					queue = append(queue, func() {
						next, err := machines[to].Receive(now, from, envelope.Message)
						require.NoError(t, err)
						deliverEffects(to, next)
					})
				}
			}
		}
		for _, key := range testVoters[:2] {
			deliverEffects(key, machines[key].Advance(now, Parent{Epoch: testEpoch - 1, Voters: testVoters[:1], Witnesses: testVoters[1:2]}))
		}
		for ; !isCertified && now < time.Minute; now += 100 * time.Millisecond {
			for _, key := range testVoters[:2] {
				deliverEffects(key, machines[key].Tick(now))
			}
			for ; len(queue) > 0; queue = queue[1:] {
				queue[0]()
			}
		}
		if !isCertified {
			t.Errorf("failureCount=%d: no certificate after %v", failureCount, now)
		}
	}
}
