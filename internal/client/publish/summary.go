package publish

import (
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// singleLimits bound a call that is one publication. Its content is what the first batches of a stage would upload together.
var singleLimits = batchLimits{changeset.GetMaxOperationCount(&membership.Membership{Format: membership.LatestFormat}), maxChangeOperationBytes, minBatchWindow * streamingLimits.contentBytes}

const maxFirstSavedPathCount = 256

// planSummary is what a call keeps of a plan, in bounded memory.
type planSummary struct {
	options model.PublishOptions
	// result has only its counts. The outcomes in listed and deleted get their hashes when their files are described.
	result          model.PublishResult
	listed, deleted []*model.PublishedFile
	scope           pathScope
	extra           model.ExtraPathsError
	// pending holds the files with an operation, unless isLarge says that one publication cannot hold them. used measures them.
	pending []*plannedFile
	used    batchLimits
	isLarge bool
	// firstSavedPaths holds the first source paths with an operation, up to maxFirstSavedPathCount. They identify the call's stage.
	firstSavedPaths []string
}

func newPlanSummary(options model.PublishOptions, sources sourceSet) *planSummary {
	return &planSummary{options: options, scope: newPathScope(options, sources.fileCount)}
}

func (s *planSummary) addPart(part []*plannedFile) {
	for _, file := range part {
		if file.Action == model.ActionDelete && !s.options.Delete {
			addPath(&s.extra, file.Path)
			continue
		}
		s.addOutcome(file)
		if !file.isPending || s.options.RevertsVersions {
			s.scope.addPath(file.Path)
		}
		if file.isPending && file.source != nil && len(s.firstSavedPaths) < maxFirstSavedPathCount {
			s.firstSavedPaths = append(s.firstSavedPaths, file.Path)
		}
		switch {
		case !file.isPending:
		case s.isLarge || s.used.reaches(singleLimits):
			s.pending, s.isLarge = nil, true
		default:
			s.pending = append(s.pending, file)
			s.used.addItem(measureFile(file))
		}
	}
	// A filter that is too small would make the changes of other paths fail the precondition.
	if s.used.encodedBytes+changeset.ComputeFilterBytes(s.scope.filteredCount) > maxChangeOperationBytes+minFilterBytes {
		s.pending, s.isLarge = nil, true
	}
}

func (s *planSummary) checkExtraPaths() error {
	if s.extra.Count == 0 {
		return nil
	}
	return &s.extra
}

func (s *planSummary) addOutcome(file *plannedFile) {
	result, list := &s.result, &s.listed
	if s.options.OnPlanned != nil {
		s.options.OnPlanned(result.AddedCount+result.ReplacedCount+result.UnchangedCount+result.DeletedCount, *file.PublishedFile)
	}
	switch file.Action {
	case model.ActionAdd:
		result.AddedCount++
	case model.ActionReplace:
		result.ReplacedCount++
	case model.ActionUnchanged:
		result.UnchangedCount++
	case model.ActionDelete:
		result.DeletedCount, list = result.DeletedCount+1, &s.deleted
	}
	if maxCount := s.options.MaxListedCount; maxCount == 0 || (file.Action != model.ActionUnchanged && len(*list) < maxCount) {
		*list = append(*list, file.PublishedFile)
	}
}

func listOutcomes(files []*model.PublishedFile, isRestored map[string]bool) []model.PublishedFile {
	outcomes := make([]model.PublishedFile, len(files))
	for index, file := range files {
		outcomes[index] = *file
		outcomes[index].Restored = isRestored[file.Path] && file.Action == model.ActionUnchanged
	}
	return outcomes
}

// progressCounter reports each file once, although every plan of a call counts from the start. It is safe for concurrent use.
type progressCounter struct {
	onProgress        func(fileCount int, byteCount int64)
	mutex             sync.Mutex
	counted, reported batchLimits
}

func (c *progressCounter) restartPlan() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counted = batchLimits{}
}

func (c *progressCounter) addFiles(saved []*plannedFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range saved {
		if file.source != nil {
			c.counted.addItem(0, file.Size)
		}
	}
	fileCount, byteCount := max(0, c.counted.operationCount-c.reported.operationCount), max(0, c.counted.contentBytes-c.reported.contentBytes)
	c.reported.operationCount += fileCount
	c.reported.contentBytes += byteCount
	if c.onProgress != nil && (fileCount > 0 || byteCount > 0) {
		c.onProgress(fileCount, byteCount)
	}
}
