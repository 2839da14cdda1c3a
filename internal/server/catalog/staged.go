package catalog

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

// IsStaged implements lookup.Replica.
func (l *Ledger) IsStaged(id content.ID) bool {
	record, _, err := l.Ledger.LookupID(id)
	return err == nil && record.IsStaged()
}
