package merge

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Plan is what a server tells the command that merges one of its abandoned ledgers.
type Plan struct {
	// Directory holds the abandoned ledger. It is empty if the server has none left to merge.
	Directory string `json:"directory"`
	// Epoch is the archive's epoch that the plan rests on.
	Epoch uint64 `json:"epoch"`
	FilePlan
	// OtherChanges describes what only its signers can repeat: changes of members and settings, purges and tags.
	OtherChanges []string `json:"other_changes"`
	// HeaderHashes are those of the lost epochs that no merge has recorded, oldest first.
	HeaderHashes []signing.Hash `json:"header_hashes"`
}

// IsRedundant reports whether the archive lacks nothing of the abandoned history but its epochs.
func (p Plan) IsRedundant() bool { return p.IsDone() && len(p.Conflicts)+len(p.OtherChanges) == 0 }
