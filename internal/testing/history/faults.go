package history

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// endOfTime is later than every event, and leaves room to add a deadline.
const endOfTime Millis = math.MaxInt64 / 2

// ParseCheats returns a fault that makes servers cheats for the whole record. text lists "all", names,
// regions, indexes or ranges of indexes, separated by commas.
func ParseCheats(text string, servers []Server) (Event, error) {
	indexes, err := parseServers(text, servers)
	return Event{End: endOfTime, Fault: &Fault{Kind: FaultCheat, Servers: indexes}}, err
}

// ParseFault parses "KIND:START:END:SERVERS". KIND is down, partition, impaired or cheat=NAME. The
// times are Unix seconds, and an empty END means never. SERVERS is as in [ParseCheats].
func ParseFault(text string, servers []Server) (Event, error) {
	fields := strings.Split(text, ":")
	if len(fields) != 4 {
		return Event{}, fmt.Errorf("fault=%q must have the form KIND:START:END:SERVERS", text)
	}
	kind, detail, _ := strings.Cut(fields[0], "=")
	if !slices.Contains([]string{FaultDown, FaultPartition, FaultImpaired, FaultCheat}, kind) {
		return Event{}, fmt.Errorf("fault=%q: kind=%q must be down, partition, impaired or cheat=NAME", text, kind)
	}
	if kind == FaultPartition {
		detail = fields[3]
	}
	start, startErr := strconv.ParseFloat(fields[1], 64)
	end, endErr := strconv.ParseFloat(fields[2], 64)
	if fields[2] == "" {
		end, endErr = float64(endOfTime/1000), nil
	}
	if startErr != nil || endErr != nil || !(start <= end) {
		return Event{}, fmt.Errorf("fault=%q: START and END must be Unix seconds, in that order", text)
	}
	indexes, err := parseServers(fields[3], servers)
	return Event{Start: Millis(start * 1000), End: Millis(end * 1000), Fault: &Fault{Kind: kind, Servers: indexes, Detail: detail}}, err
}

func parseServers(text string, servers []Server) ([]int, error) {
	var indexes []int
	for item := range strings.SplitSeq(text, ",") {
		previousCount := len(indexes)
		for index, server := range servers {
			if item != "" && (item == "all" || item == server.Name || item == server.Region) {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) > previousCount {
			continue
		}
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last < 0 || last >= len(servers) {
			return nil, fmt.Errorf("server=%q must be all, a name, a region, an index or a range FIRST-LAST, from 0 to %d", item, len(servers)-1)
		}
		for index := first; index <= last; index++ {
			indexes = append(indexes, index)
		}
	}
	return indexes, nil
}
