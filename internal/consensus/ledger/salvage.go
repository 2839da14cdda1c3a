package ledger

import (
	"context"
	"errors"
	"math"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ImportLedger is [Ledger.Import] from source, which may be damaged outside the pages that l lacks.
func (l *Ledger) ImportLedger(ctx context.Context, source *Ledger) error {
	state := source.Current()
	chain, err := source.ChainTo(state, l.Current().Header.Epoch, math.MaxInt)
	if err != nil {
		return err
	}
	return l.Import(ctx, chain, state.Members, func(_ context.Context, hashes []signing.Hash) (pages []*manifest.Page, err error) {
		pages = make([]*manifest.Page, len(hashes))
		for index := 0; index < len(hashes) && err == nil; index++ {
			pages[index], err = source.pages.stored.Page(hashes[index])
		}
		return pages, err
	}, state.History.ListHeaderHashes)
}

// CopyCertificates adds the certificates of changes that source has and l lacks, up to the first
// damage in source. It does nothing in an archive so large that peers have them.
func (l *Ledger) CopyCertificates(ctx context.Context, source *Ledger) {
	if !l.needsBackup(l.Current()) {
		return
	}
	_ = source.database.scan([]byte(certificatePrefix), makePrefixEnd(certificatePrefix), func(_, value []byte) (bool, error) {
		stored, err := signing.Decode[certificate.Certificate](value)
		if _, lookupErr := l.Certificate(stored.Header.Epoch); err == nil && errors.Is(lookupErr, ErrNotStored) {
			_ = l.AddCertificate(stored) // It refuses one that does not verify.
		}
		return ctx.Err() == nil, err
	})
}
