package dashboard

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// maxGroupRowCount bounds the rows of one operator in the list of all operators. That operator's
// own page has every row.
const maxGroupRowCount = 12

var stateOrder = []audit.State{audit.Unverified, audit.Excluded, audit.Verified, audit.Removed}

type serverRow struct {
	*audit.ServerStatus
	Name, Operator string
	// Region and LinkMbit are the certified ones.
	Region            string
	LinkMbit          int
	IsVoter           bool
	PassAge, PageLink string
}

func newServerRow(current *page, status *audit.ServerStatus) serverRow {
	server := current.snapshot.Members.Servers[status.Index]
	operator := current.snapshot.Members.Operators[server.OperatorIndex]
	return serverRow{
		ServerStatus: status, Name: server.Name, Operator: operator.Name, Region: server.Region, LinkMbit: server.LinkMbit,
		IsVoter: operator.Voter == server.Key, PassAge: formatAge(current.Now, status.LastPassAt),
		PageLink: current.Base + "/dashboard/mirror?id=" + server.Key.String(),
	}
}

type operatorGroup struct {
	membership.Operator
	ServerCount, VerifiedCount, HiddenCount int
	Rows                                    []serverRow
}

type mirrors struct {
	State, Operator string
	States          []audit.State
	Groups          []operatorGroup
}

func (d *dashboard) buildMirrors(current *page, query url.Values) error {
	snapshot := current.snapshot
	data := mirrors{
		State: query.Get("state"), Operator: query.Get("operator"),
		States: audit.ListStates(),
	}
	if _, ok := snapshot.Members.FindOperator(data.Operator); !ok && data.Operator != "" {
		return pageError{fmt.Errorf("the archive has no operator %.100q", data.Operator), http.StatusNotFound}
	}
	groups := make([]operatorGroup, len(snapshot.Members.Operators))
	// Servers that need attention come first, so that the row limit does not hide them.
	statuses := slices.Clone(snapshot.Servers)
	slices.SortStableFunc(statuses, func(a, b *audit.ServerStatus) int {
		return slices.Index(stateOrder, a.State) - slices.Index(stateOrder, b.State)
	})
	for _, status := range statuses {
		group := &groups[status.OperatorIndex]
		group.ServerCount++
		if status.State == audit.Verified {
			group.VerifiedCount++
		}
		switch {
		case data.State != "" && data.State != string(status.State):
		case data.Operator == "" && len(group.Rows) == maxGroupRowCount:
			group.HiddenCount++
		default:
			group.Rows = append(group.Rows, newServerRow(current, status))
		}
	}
	for index, group := range groups {
		group.Operator = snapshot.Members.Operators[index]
		if len(group.Rows) > 0 && (data.Operator == "" || data.Operator == group.Name) {
			data.Groups = append(data.Groups, group)
		}
	}
	current.Template, current.Title, current.Data = "mirrors", "Mirrors", data
	return nil
}
