package apitest

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/certifier"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness/freshnesstest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// voters is the [api.Freshness] of a server. It signs the newest epoch of the mesh for each call.
type voters struct{ server *Server }

func (v voters) selectCheckpoint() certificate.Checkpoint {
	if certified := v.server.mesh.CertifiedCheckpoint.Load(); certified != nil {
		return *certified
	}
	return v.server.mesh.Source.Current().Checkpoint()
}

func (v voters) FindFreshEpoch(context.Context) (epoch uint64, ok bool) {
	if v.server.IsIsolated.Load() {
		return 0, false
	}
	return v.selectCheckpoint().Header.Epoch, true
}

func (v voters) FindProof(context.Context) *certifier.Proof {
	if v.server.IsIsolated.Load() || freshness.HasSoleSigner(len(v.selectCheckpoint().Voters)) {
		return nil
	}
	source := v.server.mesh.Source
	expiry := time.Now().Add(freshness.Lifetime + time.Duration(v.server.mesh.VoterClockOffset.Load()))
	signed := freshnesstest.CertifyUntil(source.Archive, v.selectCheckpoint(), expiry)
	return certifier.NewProof(signed)
}

func (v voters) ProveNonce(_ context.Context, nonce signing.Hash, _ bool) *certifier.Proof {
	if v.server.IsIsolated.Load() {
		return nil
	}
	source := v.server.mesh.Source
	return certifier.NewProof(freshnesstest.CertifyNonce(source.Archive, v.selectCheckpoint(), nonce))
}

func (v voters) CollectWaits(context.Context) (*freshness.Waits, error) {
	if v.server.IsIsolated.Load() {
		return nil, errors.New("no voter has acknowledged the epoch")
	}
	mesh := v.server.mesh
	return new(freshnesstest.SignWaits(mesh.Source.Archive, v.server.ledger.Current().Checkpoint(), time.Duration(mesh.Wait.Load()))), nil
}
