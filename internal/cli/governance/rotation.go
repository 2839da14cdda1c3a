package governance

import (
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// CheckNotRotated returns an error if one of serverKeys is inactive, and a later server of
// the same operator and name is active, unless that has expectedKey.
func CheckNotRotated(members *membership.Membership, serverKeys []signing.PublicKey, expectedKey signing.PublicKey) error {
	for index, former := range members.Servers {
		if former.State == membership.ServerActive || !slices.Contains(serverKeys, former.Key) {
			continue
		}
		for _, later := range members.Servers[index+1:] {
			if later.State == membership.ServerActive && later.OperatorIndex == former.OperatorIndex && later.Name == former.Name && later.Key != expectedKey {
				return fmt.Errorf("ID %s is no longer active, and server %q is active with ID %s; repeat the command with that ID to change it", former.Key, later.Name, later.Key)
			}
		}
	}
	return nil
}

// IsRepeatedRotation reports whether change gives an operator or a server the key that an earlier rotation has given it.
// A repeated command drafts such a change for the current revision, so [membership.Membership.HasEffect] is false.
func IsRepeatedRotation(members *membership.Membership, change membership.Change) bool {
	operatorIndex, isFound := members.FindOperator(change.Operator)
	if !isFound || members.Operators[operatorIndex].Removed {
		return false
	}
	if operator := members.Operators[operatorIndex]; change.Kind == membership.RotateOperatorKey {
		// Before format 3 no former key is recorded, so any change of the operator may have been the rotation.
		mayHaveRotated := len(operator.FormerKeys) > 0 || (!members.HasFormat(3) && operator.Revision > 0)
		return mayHaveRotated && slices.Contains(change.Keys, operator.Key)
	}
	if change.Kind != membership.EditServers || len(change.Servers) != 1 || len(change.Keys) > 1 {
		return false
	}
	// The server's name now selects the new key as the one to remove, and its former ID selects none.
	added := change.Servers[0]
	if len(change.Keys) == 1 && change.Keys[0] != added.Key {
		return false
	}
	var hasNewKey, hasFormerKey bool
	for _, server := range members.Servers {
		if server.OperatorIndex == operatorIndex && server.Name == added.Name {
			hasNewKey = hasNewKey || (server.State == membership.ServerActive && server.Profile() == added)
			hasFormerKey = hasFormerKey || server.State != membership.ServerActive
		}
	}
	return hasNewKey && hasFormerKey
}
