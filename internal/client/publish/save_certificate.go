package publish

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/slicemap"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/saveproof"
)

// FetchSaveCertificate implements client.Client.FetchSaveCertificateAt, where epoch 0 is the newest.
func FetchSaveCertificate(ctx context.Context, c *session.Client, files []model.PublishedFile, epoch uint64) ([]byte, error) {
	var output bytes.Buffer
	err := WriteSaveCertificate(ctx, c, func(yield func(model.PublishedFile, error) bool) {
		for _, file := range files {
			if !yield(file, nil) {
				return
			}
		}
	}, epoch, &output)
	if err != nil {
		return nil, err
	}
	return output.Bytes(), nil
}

// WriteSaveCertificate implements client.Client.WriteSaveCertificate.
func WriteSaveCertificate(ctx context.Context, c *session.Client, files iter.Seq2[model.PublishedFile, error], epoch uint64, output io.Writer) (err error) {
	var chain certificate.Chain
	if epoch == 0 {
		chain, err = c.FetchChain(ctx, certificate.GenesisCheckpoint(c.Genesis))
	} else {
		chain, err = c.FetchChainUntil(ctx, certificate.GenesisCheckpoint(c.Genesis), epoch)
	}
	if err != nil {
		return fmt.Errorf("fetch the save certificate: %w", err)
	}
	claims := func(yield func(saveproof.Claim, error) bool) {
		files(func(file model.PublishedFile, err error) bool {
			return yield(saveproof.NewClaim(file.Path, getPublishedObject(file)), err)
		})
	}
	err = saveproof.Write(output, c.Genesis, chain, claims, func(part []saveproof.Claim) (manifest.PageSource, error) {
		proof, err := c.LookupPaths(ctx, chain.Latest.Header, slicemap.Convert(part, func(claim saveproof.Claim) string { return claim.Path }), 0)
		return proof.Pages, err
	})
	if err != nil {
		return fmt.Errorf("build the save certificate: %w", err)
	}
	return nil
}
