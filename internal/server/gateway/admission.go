package gateway

import (
	"errors"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// SetBlocked replaces the list of files that are refused with 451. The server
// still holds them and answers audits of them.
func (g *Gateway) SetBlocked(list *blocklist.List) { g.blocked.Store(list) }

func (g *Gateway) checkBlocked(file File) error {
	if !g.blocked.Load().Contains(file.Object.ID, file.Path) {
		return nil
	}
	return newStatusError(http.StatusUnavailableForLegalReasons, "this server's operator blocks %s for legal reasons; other servers may serve it", file.Object.ID)
}

// admitObjectRead applies the block list and the bandwidth limits to a verifying client's read.
func (g *Gateway) admitObjectRead(r *request, query *download.ObjectQuery, file File) (err error) {
	credential := g.config.Tokens.verify(query, g.config.ServerID)
	if file.Path == "" {
		file, err = g.resolveUnlisted(r, query, credential)
		if err != nil {
			return err
		}
	}
	if !credential.isAuditor {
		if err := g.checkBlocked(file); err != nil {
			return err
		}
	}
	sizeBytes := int64(content.ProofSize(query.Object.Size, query.Span)) + query.Span.Length
	return g.admitResponse(r, bandwidth.Response{Class: credential.class, SizeBytes: sizeBytes, ReadBytes: query.ReadBytes, IsFile: true})
}

// admit returns a refusal unless r may be answered with length bytes of a file.
func (g *Gateway) admit(r *request, class pacing.Class, length int64) error {
	return g.admitResponse(r, bandwidth.Response{Class: class, SizeBytes: length, IsFile: true})
}

// admitMetadata refuses a response of unknown size only if even the smallest one would wait too long.
func (g *Gateway) admitMetadata(r *request) error {
	return g.admitResponse(r, bandwidth.Response{Class: pacing.Plain})
}

func (g *Gateway) admitResponse(r *request, response bandwidth.Response) (err error) {
	if r.isHead {
		return nil
	}
	response.MaxWait = download.ParseMaxWait(r.rawQuery)
	r.paced.flow, r.paced.predictedWait, err = g.config.Bandwidth.Admit(response)
	refusal, isRefused := errors.AsType[*bandwidth.RefusalError](err)
	if !isRefused {
		return err
	}
	r.paced.isRefused = true
	status := http.StatusServiceUnavailable
	if errors.Is(err, bandwidth.ErrMonthlyCap) {
		status = http.StatusTooManyRequests
	}
	return &statusError{status: status, message: err.Error(), retryAfter: refusal.RetryAfter}
}
