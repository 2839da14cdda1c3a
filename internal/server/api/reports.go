package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxEvidenceListBytes bounds the evidence in one answer of /v1/attestations.
const maxEvidenceListBytes = 8 << 20

func (h *Handler) getIdentity(*http.Request) (any, error) {
	return protocol.IdentityReport{
		ID: h.config.ServerKey, PeerAddress: h.config.PeerAddress, PublicURL: h.config.PublicURL,
		ArchiveID: h.config.Ledger.ArchiveID(), LatestFormat: membership.LatestFormat, Time: time.Now().UTC(),
	}, nil
}

func (h *Handler) getNewestEpoch(*http.Request) (any, error) {
	state := h.config.Ledger.Current()
	return h.describeEpoch(state, state.Certificate)
}

func (h *Handler) getEpoch(request *http.Request) (any, error) {
	epoch, err := strconv.ParseUint(request.PathValue("epoch"), 10, 64)
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "epoch=%.40q must be a whole number", request.PathValue("epoch"))
	}
	err = h.catchUpWithClient(request.Context(), epoch)
	if err == nil && epoch > h.config.Ledger.Current().Header.Epoch {
		err = h.ConfirmLedger(request.Context())
	}
	if err != nil {
		return nil, err
	}
	state := h.config.Ledger.Current()
	if epoch > state.Header.Epoch {
		return nil, newStatusError(http.StatusNotFound, "epoch=%d is after this server's newest epoch=%d", epoch, state.Header.Epoch)
	}
	if state.Members.BaseEpochs.IsSkipped(epoch, state.Header.Epoch) {
		return nil, newStatusError(http.StatusGone, "a recovery has skipped epoch=%d", epoch)
	}
	found, err := h.config.Catchup.Certificate(request.Context(), epoch)
	if errors.Is(err, ledger.ErrNotStored) && request.Context().Err() == nil && !h.config.Ledger.IsRecent(epoch) {
		return nil, newStatusError(http.StatusGone, "no server asked has the certificate of epoch=%d: after epochCount=%d they keep only those of the last %d epochs "+
			"that changed the archive; its files are still at /epochs/%[1]d/files/", epoch, ledger.RecentCertificateCount, ledger.ChangeCertificateCount)
	}
	if err != nil {
		return nil, &statusError{http.StatusServiceUnavailable, err}
	}
	return h.describeEpoch(state, found)
}

func (h *Handler) describeEpoch(state *ledger.State, certified certificate.Certificate) (protocol.EpochReport, error) {
	header := certified.Header
	voterCount, err := h.countVoters(state, header)
	return protocol.EpochReport{
		Epoch: header.Epoch, Time: header.Time().UTC(), HeaderHash: header.Hash(), ParentHash: header.ParentHash,
		ManifestRoot: header.ManifestRoot, MembershipRoot: header.MembershipRoot, FileCount: header.FileCount, ByteCount: header.ByteCount,
		Round: certified.Commits.Round, SignerCount: certificate.CountSigners(certified.Commits),
		VoterCount: voterCount, QuorumSize: membership.QuorumSize(voterCount),
	}, err
}

// countVoters returns the size of the voter set that certified header.
func (h *Handler) countVoters(state *ledger.State, header certificate.Header) (int, error) {
	if header.VoterSetHash == state.Header.NextVoterSetHash {
		return len(state.Voters), nil
	}
	voters, err := h.config.Ledger.FindVoters(header.Epoch)
	return len(voters.Voters), err
}

func (h *Handler) getServers(*http.Request) (any, error) {
	snapshot := h.config.Snapshot()
	return protocol.ServersReport{Servers: audit.DescribeServers(snapshot, snapshot.Servers...)}, nil
}

func (h *Handler) isRetiredInNewerEpoch(ctx context.Context, record ledger.ObjectRecord) bool {
	if h.config.FindNewerEntry == nil {
		return false
	}
	entry, found := h.config.FindNewerEntry(ctx, record)
	return found && entry.IsRetired()
}

func (h *Handler) getHolders(request *http.Request) (any, error) {
	id, err := signing.ParseHash(request.PathValue("id"))
	if err != nil {
		return nil, &statusError{http.StatusBadRequest, err}
	}
	staleErr := h.ConfirmLedger(request.Context())
	record, ok, err := h.config.Ledger.LookupHash(id, false)
	switch {
	case err != nil:
		return nil, err
	case staleErr != nil && (!ok || !record.IsLive() || h.isRetiredInNewerEpoch(request.Context(), record)):
		return nil, staleErr
	case !ok:
		return nil, newStatusError(http.StatusNotFound, "no file has blake3=%s", id)
	case !record.IsLive():
		return nil, newStatusError(http.StatusGone, "the file with blake3=%s was retired in epoch=%d", id, record.RetiredEpoch)
	}
	return audit.DescribeHolders(audit.NewResolver(request.Context(), h.config.Snapshot(), audit.QueryWaitLimit), record.Object, record.AddedEpoch), nil
}

func (h *Handler) getAttestations(*http.Request) (any, error) {
	var answer protocol.Attestations
	for _, verified := range h.config.Gossip.Attestations() {
		answer.Attestations = append(answer.Attestations, verified.Signed())
	}
	answer.Attestations = append(answer.Attestations, h.config.Gossip.ListAuditedPredecessors()...)
	// The membership already shows a certified exclusion, so only the others need their evidence.
	evidenceBytes := 0
	for _, server := range h.config.Ledger.Current().Members.Servers {
		if found, ok := h.config.Gossip.Evidence(server.Key); ok && server.State == membership.ServerActive && evidenceBytes < maxEvidenceListBytes {
			answer.Evidence = append(answer.Evidence, found)
			evidenceBytes += len(signing.Encode(found))
		}
	}
	return answer, nil
}

func (h *Handler) getEvidence(request *http.Request) (any, error) {
	key, err := signing.ParsePublicKey(request.PathValue("server"))
	if err != nil {
		return nil, &statusError{http.StatusBadRequest, err}
	}
	found, ok := h.config.Gossip.Evidence(key)
	if !ok {
		return nil, newStatusError(http.StatusNotFound, "this server has no evidence against server=%s", key)
	}
	return json.RawMessage(evidence.EncodeFile(found)), nil
}

func (h *Handler) submitEvidence(request *http.Request) (any, error) {
	body, err := readBody(request, evidence.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	slot, err := h.largeRequests.Acquire(request.Context())
	if err != nil {
		return nil, err
	}
	defer slot.Release()
	var finding evidence.Finding
	submitted, err := evidence.ParseFile(body)
	if err == nil {
		finding, err = submitted.Verify(h.config.Ledger.ArchiveID())
	}
	if err == nil {
		err = h.config.Gossip.SubmitEvidence(submitted)
	}
	if errors.Is(err, evidence.ErrInvalid) {
		err = &statusError{http.StatusBadRequest, err}
	}
	return protocol.EvidenceReport{Server: finding.Server, Kind: finding.Kind.String(), Explanation: finding.Explanation}, err
}
