package merge

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// ListMemberDifferences describes each key, member and setting of lost that archive lacks or has in another state.
// No merge repeats those changes, since they need the signatures of admins and operators.
func ListMemberDifferences(lost, archive *membership.Membership) (lines []string) {
	addLine := func(isSame bool, format string, arguments ...any) {
		if !isSame {
			lines = append(lines, fmt.Sprintf(format, arguments...))
		}
	}
	addLine(slices.Equal(lost.Admins, archive.Admins) && lost.AdminThreshold == archive.AdminThreshold, "the admins were %d of %v", lost.AdminThreshold, lost.Admins)
	addLine(slices.Equal(lost.Regions, archive.Regions), "the regions were %q", lost.Regions)
	addLine(lost.Address == archive.Address, "the address was %q", lost.Address)
	addLine(reflect.DeepEqual(lost.PolicySettings, archive.PolicySettings), "the policy was %+v", lost.PolicySettings)
	for _, publisher := range lost.Publishers {
		isSame := slices.ContainsFunc(archive.Publishers, func(other membership.Publisher) bool { return reflect.DeepEqual(other, publisher) })
		addLine(isSame, "publisher %s had name=%q prefixes=%q revoked=%t", publisher.Key, publisher.Name, publisher.Prefixes, publisher.Revoked)
	}
	for _, operator := range lost.Operators {
		index, isFound := archive.FindOperator(operator.Name)
		addLine(isFound && describeOperator(archive.Operators[index]) == describeOperator(operator), "%s", describeOperator(operator))
	}
	for _, server := range lost.Servers {
		index, isFound := archive.FindServer(server.Key)
		// The recovery itself removes servers.
		isSame := isFound && (archive.Servers[index].State != membership.ServerActive || describeServer(archive.Servers[index]) == describeServer(server))
		addLine(isSame, "%s", describeServer(server))
	}
	return lines
}

func describeOperator(operator membership.Operator) string {
	return fmt.Sprintf("operator %q had key=%s prefix=%s capacityBytes=%d serverQuota=%d nonVoting=%t voteBarred=%t removed=%t",
		operator.Name, operator.Key, operator.Prefix, operator.CapacityBytes, operator.ServerQuota, operator.NonVoting, operator.VoteBarred, operator.Removed)
}

func describeServer(server membership.Server) string {
	return fmt.Sprintf("server %q had id=%s region=%q linkMbit=%d capacityBytes=%d excluded=%t removed=%t", server.Name, server.Key,
		server.Region, server.LinkMbit, server.CapacityBytes, server.State == membership.ServerExcluded, server.State == membership.ServerRemoved)
}
