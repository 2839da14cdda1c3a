package membership

const (
	// EpochsPerGeneration spaces the generations: a recovery starts generation g at epoch g * EpochsPerGeneration,
	// so every vote, receipt and cache entry of the history that it replaces is older than the new one.
	EpochsPerGeneration = 1_000_000_000_000
	// MaxGeneration keeps every epoch below 2^53, so that a JSON number holds it exactly.
	MaxGeneration = 9000
)

// GetGeneration returns the generation that epoch belongs to.
func GetGeneration(epoch uint64) uint64 { return epoch / EpochsPerGeneration }

// StartsGeneration reports whether a recovery, and not a quorum of commits, certifies epoch.
func StartsGeneration(epoch uint64) bool { return epoch > 0 && epoch%EpochsPerGeneration == 0 }

// BaseEpochs lists the last epoch before each recovery of a history, in ascending order.
type BaseEpochs []uint64

// CountEpochsBefore returns the number of epochs before epoch in the history that ends at newestEpoch.
// It is false if that history does not have epoch.
func (b BaseEpochs) CountEpochsBefore(epoch, newestEpoch uint64) (epochCount uint64, exists bool) {
	for _, baseEpoch := range b {
		if epoch <= baseEpoch {
			newestEpoch = baseEpoch
			break
		}
		epochCount += baseEpoch%EpochsPerGeneration + 1
	}
	return epochCount + epoch%EpochsPerGeneration, epoch <= newestEpoch && GetGeneration(epoch) == GetGeneration(newestEpoch)
}

// IsSkipped reports whether a recovery has skipped epoch in the history that ends at newestEpoch.
// A lost history may have had that epoch, so no other epoch may answer for it.
func (b BaseEpochs) IsSkipped(epoch, newestEpoch uint64) bool {
	_, exists := b.CountEpochsBefore(epoch, newestEpoch)
	return !exists && epoch < newestEpoch
}
