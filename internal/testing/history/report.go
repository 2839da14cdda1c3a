package history

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The promises that [Check] judges. docs/development/checking.md defines each.
const (
	PromiseEvidence        = "P1 exclusion only on evidence"
	PromiseExclusion       = "P1 exclusion within 60 s"
	PromiseOffline         = "P1 offline is unverified"
	PromiseOneRoot         = "P2 one root per epoch"
	PromiseNoQuorum        = "P2 no epoch without a quorum"
	PromiseSaved           = "P3 saved until retired"
	PromiseRepairStart     = "P4 repair within 120 s"
	PromiseRightBytes      = "P5 right bytes or an error"
	PromiseSampling        = "P6 dropped files are caught"
	PromiseHolderCredit    = "I2, I3 holder credit"
	PromiseDurable         = "P3 saved bytes are readable at the end"
	PromiseConduct         = "I2 no honest server fails for conduct"
	PromiseCheats          = "I2 cheats stay excluded or unverified"
	PromiseReadAfterSave   = "read after publish"
	PromiseRetirement      = "no read after retire or replace"
	PromiseNoOlderEpoch    = "no older epoch"
	PromiseOldVersions     = "old versions stay readable"
	PromiseDeletion        = "a deleted path is not found"
	PromiseNoFalseMiss     = "no false 404 in a partition"
	PromiseTrueSuccess     = "a successful write is in effect"
	PromiseTrueAbsence     = "an absence is confirmed"
	PromiseCurrentOrMarked = "an old answer is marked unconfirmed"
	PromiseCaches          = "retirement reaches caches"
	PromiseRedirects       = "redirects name verified mirrors"
	PromiseOverload        = "overload unverifies and repairs nothing"
	ProgressEpochs         = "progress: epochs advance"
	ProgressWrites         = "progress: writes finish"
	ProgressReads          = "progress: reads succeed"
	ProgressRepairs        = "progress: repairs finish"
	ProgressVerified       = "progress: honest servers are verified"
)

var promiseNames = []string{
	PromiseEvidence, PromiseExclusion, PromiseOffline, PromiseOneRoot, PromiseNoQuorum, PromiseSaved, PromiseDurable, PromiseRepairStart,
	PromiseRightBytes, PromiseSampling, PromiseCheats, PromiseConduct, PromiseHolderCredit, PromiseReadAfterSave, PromiseRetirement, PromiseNoOlderEpoch,
	PromiseOldVersions, PromiseDeletion, PromiseNoFalseMiss, PromiseCaches, PromiseRedirects, PromiseOverload,
	PromiseTrueSuccess, PromiseTrueAbsence, PromiseCurrentOrMarked,
	ProgressEpochs, ProgressWrites, ProgressReads, ProgressRepairs, ProgressVerified,
}

// The names of the measured durations.
const (
	FigureExclusion     = "evidence to exclusion on every connected honest node"
	FigureDropToRepair  = "count below 4 to start of repair"
	FigureFaultToRepair = "fault to start of repair"
	FigureRepair        = "time below 4 holders"
	FigureCatch         = "start of dropping files to detection"
	FigureStaleness     = "age of a stale answer without a partition"
	FigureWrite         = "write, with retries"
	FigureRead          = "successful read"
	FigureRefusal       = "refusal of a read in a burst"
)

const maxExampleCount = 5

// Verdict is the result for one promise. The record did not exercise it if CaseCount is 0.
type Verdict struct {
	CaseCount      int `json:"case_count"`
	ViolationCount int `json:"violation_count"`
	// UndecidedCount counts the cases that the record ends too early to judge.
	UndecidedCount int      `json:"undecided_count,omitempty"`
	Examples       []string `json:"examples,omitempty"`
}

// Report is the result of [Check].
type Report struct {
	Verdicts map[string]*Verdict `json:"verdicts"`
	// Figures holds the samples of each measured duration.
	Figures map[string][]Millis `json:"-"`
	Cheats  []CheatResult       `json:"cheats,omitempty"`
	// ReadCounts counts reads by route and outcome.
	ReadCounts          map[string]int `json:"read_counts"`
	Seconds             float64        `json:"seconds"`
	HonestServerHours   float64        `json:"honest_server_hours"`
	EpochCount          uint64         `json:"epoch_count"`
	ExcludedCount       int            `json:"excluded_count"`
	FalseExclusionCount int            `json:"false_exclusion_count"`
}

func newReport() *Report {
	report := &Report{Verdicts: map[string]*Verdict{}, Figures: map[string][]Millis{}, ReadCounts: map[string]int{}}
	for _, name := range promiseNames {
		report.Verdicts[name] = &Verdict{}
	}
	return report
}

func (r *Report) addCase(promise string) { r.Verdicts[promise].CaseCount++ }

func (r *Report) addSample(figure string, duration Millis) {
	r.Figures[figure] = append(r.Figures[figure], duration)
}

func (r *Report) addViolation(promise, description string) {
	verdict := r.Verdicts[promise]
	verdict.ViolationCount++
	if len(verdict.Examples) < maxExampleCount {
		verdict.Examples = append(verdict.Examples, description)
	}
}

// ListViolated returns the promises that the record breaks.
func (r *Report) ListViolated() []string {
	return slices.DeleteFunc(slices.Clone(promiseNames), func(name string) bool { return r.Verdicts[name].ViolationCount == 0 })
}

// Err returns nil, or an error with one line for each violated promise that holds its first example.
func (r *Report) Err() error {
	var errs []error
	for _, name := range r.ListViolated() {
		errs = append(errs, fmt.Errorf("violated: %s, violationCount=%d: %s", name, r.Verdicts[name].ViolationCount, r.Verdicts[name].Examples[0]))
	}
	return errors.Join(errs...)
}

// ListUnexercised returns the promises for which the record holds no case.
func (r *Report) ListUnexercised() []string {
	return slices.DeleteFunc(slices.Clone(promiseNames), func(name string) bool {
		return r.Verdicts[name].CaseCount+r.Verdicts[name].ViolationCount > 0
	})
}

// String returns the verdicts and the figures as text.
func (r *Report) String() string {
	var text strings.Builder
	for _, name := range promiseNames {
		verdict := r.Verdicts[name]
		result := fmt.Sprintf("kept in %d cases", verdict.CaseCount)
		if verdict.ViolationCount > 0 {
			result = fmt.Sprintf("VIOLATED %d times", verdict.ViolationCount)
		} else if verdict.CaseCount == 0 {
			result = "not exercised"
		}
		if verdict.UndecidedCount > 0 {
			result += fmt.Sprintf(", %d undecided at the end", verdict.UndecidedCount)
		}
		fmt.Fprintf(&text, "%-40s %s\n", name, result)
		for _, example := range verdict.Examples {
			fmt.Fprintf(&text, "    %s\n", example)
		}
	}
	fmt.Fprintf(&text, "\n%-54s %8s %9s %9s %9s\n", "Duration in seconds", "samples", "median", "p99", "maximum")
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		samples := slices.Sorted(slices.Values(r.Figures[name]))
		getPercentile := func(percent int) float64 {
			return float64(samples[min(len(samples)*percent/100, len(samples)-1)]) / float64(second)
		}
		fmt.Fprintf(&text, "%-54s %8d %9.3f %9.3f %9.3f\n", name, len(samples), getPercentile(50), getPercentile(99), getPercentile(100))
	}
	for _, cheat := range r.Cheats {
		fmt.Fprintf(&text, "\n%s", cheat)
	}
	text.WriteString("\nReads:")
	for _, name := range slices.Sorted(maps.Keys(r.ReadCounts)) {
		fmt.Fprintf(&text, " %s=%d", name, r.ReadCounts[name])
	}
	fmt.Fprintf(&text, "\n%.0f s, %d epochs, %.1f honest server-hours, %d exclusions, %d false exclusions",
		r.Seconds, r.EpochCount, r.HonestServerHours, r.ExcludedCount, r.FalseExclusionCount)
	return text.String()
}
