package download

import (
	"strconv"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// SuspectsHeader carries [schedule.Header.Suspects].
const SuspectsHeader = "Mirrormesh-Suspects"

// FormatSuspects returns the value of SuspectsHeader for the server that owns d. It is empty without suspects.
func FormatSuspects(d *Downloader) string {
	var suspects []schedule.Suspect
	d.UseScheduler(func(scheduler *schedule.Scheduler) { suspects = schedule.ListSuspects(time.Now(), scheduler) })
	var text []byte
	for _, suspect := range suspects {
		text = append(strconv.AppendUint(text, uint64(suspect.URLHash), 16), ':')
		text = append(strconv.AppendInt(text, suspect.Age.Milliseconds(), 10), ',')
	}
	return string(text[:max(len(text)-1, 0)])
}

// parseSuspects returns the items of text before the first malformed one, at most [schedule.MaxSuspectCount].
func parseSuspects(text string) (suspects []schedule.Suspect) {
	for text != "" && len(suspects) < schedule.MaxSuspectCount {
		var item string
		item, text, _ = strings.Cut(text, ",")
		hashText, ageText, _ := strings.Cut(item, ":")
		hash, hashError := strconv.ParseUint(hashText, 16, 32)
		milliseconds, ageError := strconv.ParseUint(ageText, 10, 32)
		if hashError != nil || ageError != nil {
			break
		}
		suspects = append(suspects, schedule.Suspect{URLHash: uint32(hash), Age: time.Duration(milliseconds) * time.Millisecond})
	}
	return suspects
}
