package auditor

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/delivery"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// methodWitness asks a holder when it delivered some chunks.
const methodWitness = "audit.witness/2"

const maxWitnessQueryBytes = 1024

// witnessQuery names neither the challenged server nor the time of a challenge. Its answer is a list of deliveryAge.
type witnessQuery struct {
	Positions []delivery.Position `cbor:"1,keyasint"`
	// WindowMillis is the highest age of interest.
	WindowMillis uint32 `cbor:"2,keyasint"`
}

// deliveryAge says how long ago the witness delivered one position of a query.
type deliveryAge struct {
	_             struct{} `cbor:",toarray"`
	PositionIndex uint8
	AgeMillis     uint32
}

func (s *Service) handleWitnessQuery(_ context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
	sender, err := s.findActiveMember(from)
	if err != nil {
		return nil, err
	}
	query, err := signing.Decode[witnessQuery](request)
	if err != nil {
		return nil, err
	}
	if len(query.Positions) > delivery.MaxPositionCount {
		return nil, fmt.Errorf("positionCount=%d exceeds the limit %d", len(query.Positions), delivery.MaxPositionCount)
	}
	// Any query scans the whole log, so each costs as much as the largest.
	release, err := s.limits.admitWitnessQuery(sender.OperatorIndex, delivery.MaxPositionCount)
	if err != nil {
		return nil, err
	}
	defer release()
	ages := []deliveryAge{}
	for index, found := range s.deliveries.FindAges(query.Positions, time.Duration(query.WindowMillis)*time.Millisecond) {
		for _, age := range found {
			ages = append(ages, deliveryAge{PositionIndex: uint8(index), AgeMillis: uint32(age.Milliseconds())})
		}
	}
	return signing.Encode(ages), nil
}

// askWitnesses returns the testimony of each of witnesses that answers query.
func (s *Service) askWitnesses(ctx context.Context, witnesses []int, query witnessQuery, startedAt time.Time) map[int]audit.Testimony {
	testimonies := map[int]audit.Testimony{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, witness := range witnesses {
		queries.Go(func() {
			if testimony := s.askWitness(ctx, s.Snapshot().Servers[witness].Key, query, startedAt); testimony != nil {
				mutex.Lock()
				defer mutex.Unlock()
				testimonies[witness] = testimony
			}
		})
	}
	queries.Wait()
	return testimonies
}

// askWitness returns what witness says of query, relative to startedAt. It returns nil for a witness that fails.
func (s *Service) askWitness(ctx context.Context, witness signing.PublicKey, query witnessQuery, startedAt time.Time) audit.Testimony {
	ctx, cancel := context.WithTimeout(ctx, s.config.Policy.AuditTimeout)
	defer cancel()
	reply, err := s.config.Network.Call(ctx, witness, methodWitness, signing.Encode(query))
	elapsed := time.Since(startedAt)
	if err != nil || len(reply) > maxWitnessQueryBytes {
		return nil
	}
	ages, err := signing.Decode[[]deliveryAge](reply)
	if err != nil {
		return nil
	}
	testimony := audit.Testimony{}
	for _, age := range ages {
		index := int(age.PositionIndex)
		testimony[index] = append(testimony[index], elapsed-time.Duration(age.AgeMillis)*time.Millisecond)
	}
	return testimony
}
