package objects

import (
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// auditTokensPerInterval bounds the audit reads of one operator or publisher in each audit interval.
const auditTokensPerInterval = 16

// Tokens verifies the tokens of audits, spot checks and repairs. Every field is required, unless its comment says otherwise.
type Tokens struct {
	ArchiveID signing.Hash
	// AuditInterval is the policy's time between audits.
	AuditInterval time.Duration
	// FindOperator returns the index of an active server's operator.
	FindOperator func(signing.PublicKey) (int, bool)
	IsPublisher  func(signing.PublicKey) bool
	// MayReadRetired, if set, reports whether a publisher may read a retired object in order to merge a lost history.
	MayReadRetired func(signing.PublicKey, content.ID) bool
	// IsAuditor reports whether a server is assigned to audit this one.
	IsAuditor func(signing.PublicKey) bool

	// auditLimiters has a *rate.Limiter for each operator index and publisher key.
	auditLimiters sync.Map
}

// credential is what a read's token proves. The zero value is an anonymous verifying client.
type credential struct {
	class       pacing.Class
	isPublisher bool
	// isRepairer marks an active server that reads an object in order to hold it.
	isRepairer bool
	// isAuditor lifts the operator's block list.
	isAuditor bool
}

// verify treats a read with an invalid token like one without.
func (t *Tokens) verify(query *download.ObjectQuery, server signing.PublicKey) credential {
	if t == nil || query.Token.Text == "" {
		return credential{}
	}
	signer, err := query.VerifyToken(t.ArchiveID, server)
	if err != nil {
		return credential{}
	}
	isAudit := query.Token.Purpose == download.PurposeAudit
	operator, isMember := t.FindOperator(signer)
	switch {
	case isMember && !isAudit:
		return credential{class: pacing.Reserved, isRepairer: true}
	case isMember && t.allowAudit(operator):
		return credential{class: pacing.Audit, isAuditor: t.IsAuditor(signer)}
	case !t.IsPublisher(signer):
		return credential{}
	case !isAudit:
		return credential{isPublisher: true}
	case t.allowAudit(signer):
		return credential{class: pacing.Audit, isPublisher: true}
	default:
		return credential{class: pacing.Reserved, isPublisher: true}
	}
}

// isMergeRead reports whether query has the token of a publisher that may read its retired object.
func (t *Tokens) isMergeRead(query *download.ObjectQuery, server signing.PublicKey) bool {
	if t == nil || t.MayReadRetired == nil {
		return false
	}
	signer, err := query.VerifyToken(t.ArchiveID, server)
	return err == nil && t.IsPublisher(signer) && t.MayReadRetired(signer, query.Object.ID)
}

func (t *Tokens) allowAudit(signer any) bool {
	limiter, _ := t.auditLimiters.LoadOrStore(signer, rate.NewLimiter(rate.Every(t.AuditInterval/auditTokensPerInterval), auditTokensPerInterval))
	return limiter.(*rate.Limiter).Allow()
}
