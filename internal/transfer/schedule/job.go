package schedule

import (
	"container/heap"
	"errors"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

var (
	errBacklog    = errors.New("the reader's earlier requests leave too little time before the deadline")
	errNoResponse = errors.New("timeout: the server has not answered recent requests")
	errUnfinished = errors.New("no complete response yet")
)

// Read is what the jobs of one read share.
type Read struct {
	// ByteCount is the size of the whole read.
	ByteCount int64
	// FirstPieceIndex is that of its first job, and hasBegun means that this job has received bytes. Under
	// overload such reads go before new ones, so that the bytes that are sent complete reads.
	FirstPieceIndex int64
	hasBegun        bool
	// refusal, if not nil, made one job give up before the read had begun. It ends the others too.
	refusal *Failure
	// turn is when the read stops yielding to later ones.
	turn time.Time
	// progressAt is when any of its jobs last received bytes.
	progressAt time.Time
	// hasCheckedOverload is set with the first Step.IsOverloadCheck of any of its jobs.
	hasCheckedOverload bool
}

// MarkBegun makes r the continuation of a read that has delivered bytes.
func (r *Read) MarkBegun() { r.hasBegun = true }

// Task describes a job: a lookup, or a part of one piece of an object.
type Task struct {
	// Object, PieceIndex and ByteCount are zero for a lookup.
	Object     content.ID
	PieceIndex int64
	ByteCount  int64
	// Read is nil for a job that stands alone.
	Read *Read
	// AnswerCount is the number of servers that a lookup asks at once. Zero means 1.
	AnswerCount int
	// ServiceTime is how long a server may take before it responds, apart from the round trip.
	ServiceTime time.Duration
	// Deadline is the zero time if there is none.
	Deadline time.Time
	// Waits makes the job wait for servers that are busy, starting or down. Otherwise it asks each once.
	Waits bool
	// MayRelay marks a lookup whose answer may be followed by the file's bytes, which another job reads.
	MayRelay bool
	// MaySplit means that the caller supports an [Attempt.PartCount] above 1.
	MaySplit bool
	// CanLocate means that the caller answers [Step.Locate].
	CanLocate bool
	// PreferredURL, if it is among the mirrors, is asked first.
	PreferredURL string
	// Wake asks the caller to call [Job.Poll] soon. It must not call the scheduler.
	Wake func()
	// Trace, if set, takes each request that has ended. It must not call the scheduler.
	Trace func(RequestTrace)

	// batch is set if a [Backlog] has admitted the job. hasParts means that it has several.
	batch    batchControl
	hasParts bool
}

// Stage says where a job's candidates come from.
type Stage int

// The stages, in order.
const (
	// Listed mirrors are those that a job starts with.
	Listed Stage = iota
	// Located mirrors are from a current list of the probable holders.
	Located
	// Searched mirrors are all servers, the most probable first.
	Searched
)

// State is the progress of a job.
type State int

// The states of a job. After the last two, the caller calls [Job.Close].
const (
	Running State = iota
	// Waiting means that no request is on schedule, and that no candidate can be asked now.
	Waiting
	Complete
	// Exhausted means that no server is left to ask or to wait for.
	Exhausted
)

// Step is what the caller of [Job.Poll] must do.
type Step struct {
	State         State
	Start, Cancel []*Attempt
	Probes        []Probe
	// Locate, unless it is Listed, asks for a call of [Job.AddMirrors] with that stage.
	Locate Stage
	// IsOverloadCheck means that the job's servers are busy. The mirrors for Locate must then not depend on one server's answer.
	IsOverloadCheck bool
	// WakeAt is the latest time of the next poll.
	WakeAt time.Time
}

// Failure is one mirror's reason for not delivering.
type Failure struct {
	Mirror Mirror
	Err    error
}

// Job obtains the result of one [Task].
type Job struct {
	scheduler  *Scheduler
	task       Task
	candidates []*candidate
	// cancelled holds the attempts that have ended and that the next Step reports.
	running, cancelled []*Attempt
	// interrupted, if set, cut a response short after verified bytes. It is the last candidate.
	interrupted *candidate
	// neededCount is the number of complete responses that are still missing.
	neededCount int
	// verifiedBytes is the length of the prefix that some attempt has verified.
	verifiedBytes int64
	// fruitlessCount counts the servers that failed or lacked the object, and deniedCount those that responded without a result.
	attemptCount, fruitlessCount, deniedCount int

	stage         Stage
	locatingCount int
	locatingSince time.Time
	search        *search
	// exemptServers is nil until the search has its complete list. It then holds the list's first
	// unreservedServerCount servers, which need no reservation even if an early start has asked as many.
	exemptServers map[*server]bool
	// hasCheckedOverload is set with Step.IsOverloadCheck.
	hasCheckedOverload bool
	// cacheCount caches are among the candidates, and a server has reported copyCount of them.
	cacheCount, copyCount int
	// hasBegun is the last value of Read.hasBegun that the job has seen.
	hasBegun bool
	// limitError says which of the reader's own limits stopped the job.
	limitError error
	// releasedAt is zero until the job of a batch has returned its parts.
	releasedAt time.Time

	parking

	// isCheck marks a job of the [congestionCheck].
	isCheck                                 bool
	queueIndex                              int
	windowShare                             int64
	turn, startedAt, admittedAt, progressAt time.Time
}

// StartJob returns a job that asks mirrors, which it retains. The caller polls it at once.
func (s *Scheduler) StartJob(now time.Time, task Task, mirrors []Mirror) *Job {
	if task.Read == nil {
		task.Read = &Read{ByteCount: task.ByteCount, FirstPieceIndex: task.PieceIndex}
	}
	job := &Job{scheduler: s, task: task, neededCount: max(task.AnswerCount, 1), startedAt: now}
	if !task.hasParts {
		job.addFoundHolder(now)
	}
	job.addCandidates(Listed, mirrors)
	s.budget.recordJob(task.ByteCount)
	s.enqueueJob(now, job)
	return job
}

func (j *Job) isLookup() bool { return j.task.Object == content.ID{} }

func (j *Job) isFirstOfRead() bool { return j.task.PieceIndex == j.task.Read.FirstPieceIndex }

// AddMirrors answers [Step.Locate]. The job retains mirrors, which may be empty.
func (j *Job) AddMirrors(stage Stage, mirrors []Mirror) {
	j.locatingCount--
	if stage == Searched {
		j.exemptFirstServers(mirrors)
	}
	j.addCandidates(stage, mirrors)
	j.task.Wake()
}

// SetNeededCount sets the number of further answers that complete a lookup.
func (j *Job) SetNeededCount(count int) { j.neededCount = count }

// Close ends the job. The caller cancels the requests that still run.
func (j *Job) Close(now time.Time) {
	for len(j.running) > 0 {
		j.running[0].abandon(now)
	}
	if j.isQueued() {
		heap.Remove(&selectLane(j).waiting, j.queueIndex)
	}
	j.scheduler.releaseWindow(now, j, j.windowShare)
	j.leaveOutage(now)
}

// ListFailures describes each candidate that has failed, is down or has not finished. limitError,
// if not nil, says why further servers were not asked.
func (j *Job) ListFailures() (failures []Failure, limitError error) {
	for _, next := range j.candidates {
		err := next.err
		if err == nil {
			err = next.server.failure
		}
		if next.runningCount > 0 {
			err = errUnfinished
		}
		if err != nil {
			failures = append(failures, Failure{*next.mirror, err})
		}
	}
	if refusal := j.task.Read.refusal; refusal != nil && !slices.Contains(failures, *refusal) {
		failures = append(failures, *refusal)
	}
	return failures, j.limitError
}
