package dashboard

import (
	"net/url"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/history"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/events"
)

const eventPageSize, maxMirrorEventCount = 200, 20

type eventList struct {
	*history.View
	Rows  []report.Event
	Pages pagination
	// WithMirrors includes the mirrors that left and returned, which are most of a large mesh's events.
	WithMirrors bool
	DayCount    int
	// IsLogNew means that the logs begin within DayCount days.
	IsLogNew bool
}

// selectEvents returns up to limit of the selected events, newest first, from the one with firstIndex on. It counts all of them.
func selectEvents(view *history.View, firstIndex, limit int, isSelected func(report.Event) bool) (rows []report.Event, selectedCount int) {
	for _, event := range slices.Backward(view.Events.Events) {
		if isSelected(event) {
			if selectedCount++; selectedCount > firstIndex && len(rows) < limit {
				rows = append(rows, event)
			}
		}
	}
	return rows, selectedCount
}

func buildEvents(current *page, query url.Values) error {
	pages, err := parsePage(query)
	data := eventList{View: current.history, Pages: pages, WithMirrors: query.Get("mirrors") == "true", DayCount: events.ViewDays}
	data.IsLogNew = data.RecordedSince.After(current.Now.AddDate(0, 0, -events.ViewDays))
	rows, eventCount := selectEvents(current.history, (pages.Number-1)*eventPageSize, eventPageSize, func(event report.Event) bool {
		return data.WithMirrors || event.Server == report.ServerName{} || event.Kind == report.EventServerExcluded
	})
	data.Rows = rows
	data.Pages.setItemCount(int64(eventCount), eventPageSize)
	current.Template, current.Title, current.Data = "events", "Events", data
	return err
}
