package upload

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

const (
	rankedCount       = 14
	substitutionDelay = 5 * time.Second
)

var largeArchive = membershiptest.New(48, 48)

// newFailedMesh returns a mesh in which every ranked holder has the given fault.
func newFailedMesh(fault behavior) *fakeMesh {
	return &fakeMesh{
		largeArchive: &largeArchive, behaviors: slices.Repeat([]behavior{fault}, rankedCount), substitution: &Substitution{Delay: substitutionDelay},
	}
}

func (m *fakeMesh) requireUpload(t *testing.T, size int, expectedRanks []int, expectedSubstitutedCount int) {
	t.Helper()
	ranks, err := m.upload(t.Context(), make([]byte, size))
	slices.Sort(ranks)
	if err != nil || !slices.Equal(ranks, expectedRanks) {
		t.Errorf("upload = ranks %v, %v, expected %v", ranks, err, expectedRanks)
	}
	if actual := len(m.substitution.ListItems()); actual != expectedSubstitutedCount {
		t.Errorf("substitutedCount=%d, expected %d", actual, expectedSubstitutedCount)
	}
}

func TestSubstitutesAreUsedOnlyAfterTheDelay(t *testing.T) {
	for name, isVerified := range map[string]func(int) bool{
		"none verified":       nil,
		"all verified":        func(int) bool { return true },
		"a minority verified": func(rank int) bool { return rank >= rankedCount && rank < 30 },
	} {
		t.Run(name, func(t *testing.T) {
			testBothSizes(t, func(t *testing.T, size int) {
				mesh := newFailedMesh(offline)
				mesh.isVerified = isVerified
				if ranks, err := mesh.upload(t.Context(), make([]byte, size)); !errors.Is(err, ErrTooFewReceipts) || mesh.contactCount.Load() != rankedCount {
					t.Errorf("first upload = ranks %v, %v with contactCount=%d, expected ErrTooFewReceipts and %d", ranks, err, mesh.contactCount.Load(), rankedCount)
				}
				time.Sleep(substitutionDelay)
				mesh.requireUpload(t, size, []int{14, 15, 16, 17}, 1)
			})
		})
	}
}

func TestPausedHoldersGetSubstitutesWithinOneAttempt(t *testing.T) {
	testBothSizes(t, func(t *testing.T, size int) { newFailedMesh(paused).requireUpload(t, size, []int{14, 15, 16, 17}, 1) })
}

func TestVerifiedServersExtendTheWindowWithoutDelay(t *testing.T) {
	testBothSizes(t, func(t *testing.T, size int) {
		mesh := newFailedMesh(offline)
		mesh.isVerified = func(rank int) bool { return rank >= rankedCount && rank != 15 }
		mesh.requireUpload(t, size, []int{14, 16, 17, 18}, 0)
	})
}

func TestReplicateStaysInTheWindowAndDoesNotWaitForPausedHolders(t *testing.T) {
	testBothSizes(t, func(t *testing.T, size int) {
		mesh, source, startTime := newFailedMesh(paused), make([]byte, size), time.Now()
		mesh.substitution.Delay = 0
		err := mesh.newBatch(source).Replicate(t.Context())
		if elapsed := time.Since(startTime); !errors.Is(err, ErrTooFewReceipts) || mesh.contactCount.Load() != rankedCount || elapsed >= failureTimeout {
			t.Errorf("Replicate = %v with contactCount=%d after %v, expected ErrTooFewReceipts and %d before %v", err, mesh.contactCount.Load(), elapsed, rankedCount, failureTimeout)
		}
		mesh.behaviors = mesh.behaviors[:10]
		if err := mesh.newBatch(source).Replicate(t.Context()); err != nil {
			t.Errorf("Replicate with 4 working holders: %v", err)
		}
	})
}

func TestWindowExtendsPastDrainingServersWithoutDelay(t *testing.T) {
	testBothSizes(t, func(t *testing.T, size int) {
		mesh := newFailedMesh(draining)
		mesh.isVerified = func(int) bool { return true }
		mesh.requireUpload(t, size, []int{14, 15, 16, 17}, 0)
	})
}
