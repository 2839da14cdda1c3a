package client

import (
	"cmp"
	"context"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// Signer is the publisher that signed a change. Changes before format 4 have none.
type Signer struct {
	Key PublicKey `json:"key"`
	// Name is that of the newest epoch, and may be empty.
	Name string `json:"name,omitempty"`
}

// String returns the name of s, or its key if it has none.
func (s Signer) String() string { return cmp.Or(s.Name, s.Key.String()) }

// signerIndex converts the publisher numbers of one listing. It fetches the membership for the first that is not 0.
type signerIndex struct {
	client  *Client
	members *membership.Membership
	// err is the failure of that fetch. The caller checks it before it uses a result.
	err error
}

func (s *signerIndex) findSigner(ctx context.Context, number uint16) *Signer {
	if number != 0 && s.members == nil && s.err == nil {
		s.members, s.err = s.client.fetchMembership(ctx)
	}
	if number == 0 || s.err != nil {
		return nil
	}
	publisher, _ := s.members.GetPublisher(number)
	return &Signer{Key: publisher.Key, Name: publisher.Name}
}
