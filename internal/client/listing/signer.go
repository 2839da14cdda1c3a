package listing

import (
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// signerIndex converts the publisher numbers of one listing. It fetches the membership for the first that is not 0.
type signerIndex struct {
	client  *session.Client
	members *membership.Membership
	// err is the failure of that fetch. The caller checks it before it uses a result.
	err error
}

func (s *signerIndex) findSigner(ctx context.Context, number uint16) *model.Signer {
	if number != 0 && s.members == nil && s.err == nil {
		s.members, s.err = s.client.FetchMembership(ctx)
	}
	if number == 0 || s.err != nil {
		return nil
	}
	publisher, _ := s.members.GetPublisher(number)
	return &model.Signer{Key: publisher.Key, Name: publisher.Name}
}
