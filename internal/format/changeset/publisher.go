package changeset

import "github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"

// checkPrefixes refuses an operation outside the prefixes of signer, which is a publisher.
func (s State) checkPrefixes(signer signing.PublicKey, operations []Operation) error {
	publisher, _, _ := s.Members.FindPublisher(signer)
	for _, operation := range operations {
		if err := publisher.CheckPath(operation.Path); err != nil {
			return newRejection(CodeUnauthorized, operation.Path, "%v", err)
		}
	}
	return nil
}

// getPublisherNumber returns what the next epoch's entries record of signer. Earlier formats record nothing.
func (s State) getPublisherNumber(signer signing.PublicKey) uint16 {
	if !s.Members.HasFormat(4) {
		return 0
	}
	_, number, _ := s.Members.FindPublisher(signer)
	return number
}
