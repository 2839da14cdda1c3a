package gossip

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// reportSlot holds at most one report, which bounds the set by the membership.
type reportSlot struct {
	kind        ReportKind
	serverIndex uint32
}

func (id ReportID) getSlot() reportSlot { return reportSlot{id.Kind, id.ServerIndex} }

type storedReport struct {
	server signing.PublicKey
	rank   uint64
	// unsynced is the encoding until it is on disk.
	unsynced []byte
}

// reportStore indexes the reports on disk.
type reportStore struct {
	writeMutex sync.Mutex // Orders the writes of files.
	// loadReports sets these: the membership at that time, and whether every file verified.
	loadedMembers *membership.Membership
	isComplete    bool

	mutex   sync.Mutex
	reports map[reportSlot]*storedReport
	// ids and hash describe reports, unless ids is nil.
	ids  []ReportID
	hash signing.Hash
	// fetches holds, for each running fetch, a channel that is closed at its end.
	fetches map[reportSlot]chan struct{}
}

func newReportStore() *reportStore {
	return &reportStore{reports: map[reportSlot]*storedReport{}, fetches: map[reportSlot]chan struct{}{}}
}

// lacks reports whether the report id would replace what its slot holds.
func (r *reportStore) lacks(id ReportID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	held := r.reports[id.getSlot()]
	return held == nil || held.rank < id.Rank
}

func (r *reportStore) add(slot reportSlot, added *storedReport) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if held := r.reports[slot]; held != nil && held.rank >= added.rank {
		return false
	}
	r.reports[slot], r.ids = added, nil
	return true
}

func (r *reportStore) isExcluded(serverIndex int) bool {
	return !r.lacks(ReportID{Kind: ReportEvidence, ServerIndex: uint32(serverIndex)})
}

// summarize returns every ID, evidence first, and their hash. The caller must not modify them.
func (r *reportStore) summarize() ([]ReportID, signing.Hash) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ids == nil {
		r.ids = make([]ReportID, 0, len(r.reports))
		for slot, held := range r.reports {
			r.ids = append(r.ids, ReportID{Kind: slot.kind, ServerIndex: slot.serverIndex, Rank: held.rank})
		}
		slices.SortFunc(r.ids, func(a, b ReportID) int {
			return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.ServerIndex, b.ServerIndex))
		})
		r.hash = signing.HashValue("report-set/1", r.ids)
	}
	return r.ids, r.hash
}

func (s *Service) getReportPath(kind ReportKind, server signing.PublicKey) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-v1-%s.cbor", kind, server))
}

func (s *Service) readReportFile(kind ReportKind, path string) (report, error) {
	var encoded []byte
	err := durable.RetryRead(func() (err error) { encoded, err = os.ReadFile(path); return err })
	if err != nil {
		return report{}, err
	}
	return verifyReport(s.config.ArchiveID, kind, encoded)
}

// loadReports skips a file that does not verify, or whose server the ledger no longer knows.
// [Service.RestoreReports] reads it again, and peers offer it again.
func (s *Service) loadReports() {
	members := s.config.Ledger.Current().Members
	s.reports.loadedMembers = members
	s.reports.isComplete = s.visitReportFiles(func(r report) {
		if index, isMember := members.FindServer(r.server); isMember {
			s.reports.add(reportSlot{r.kind, uint32(index)}, &storedReport{server: r.server, rank: r.rank})
		}
	})
}

// visitReportFiles calls visit for each stored report that verifies, and reports whether all do.
func (s *Service) visitReportFiles(visit func(report)) (isComplete bool) {
	entries, err := os.ReadDir(s.directory) // New has logged a missing directory.
	isComplete = err == nil
	for _, entry := range entries {
		for kind := range reportKindCount {
			if matches, _ := filepath.Match(kind.String()+"-v1-*.cbor", entry.Name()); !matches {
				continue
			}
			if r, err := s.readReportFile(kind, filepath.Join(s.directory, entry.Name())); err != nil {
				s.config.Logger.Warn("ignoring a damaged report", "file", entry.Name(), "error", err)
				isComplete = false
			} else {
				visit(r)
			}
		}
	}
	return isComplete
}

// readReport forgets a report whose file is damaged, so that an exchange fetches it again.
func (s *Service) readReport(slot reportSlot) (report, bool) {
	store := s.reports
	store.mutex.Lock()
	held := store.reports[slot]
	if held == nil {
		store.mutex.Unlock()
		return report{}, false
	}
	unsynced := held.unsynced
	store.mutex.Unlock()
	var r report
	var err error
	if unsynced != nil {
		r, err = verifyReport(s.config.ArchiveID, slot.kind, unsynced)
	} else {
		r, err = s.readReportFile(slot.kind, s.getReportPath(slot.kind, held.server))
	}
	if err != nil {
		s.config.Logger.Warn("cannot read a stored report", "server", held.server, "error", err)
	}
	if err != nil && (errors.Is(err, fs.ErrNotExist) || durable.ClassifyReadError(err) == durable.ReadDamaged) {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		if store.reports[slot] == held {
			delete(store.reports, slot)
			store.ids = nil
		}
	}
	return r, err == nil
}

// syncReport writes the report in slot to disk. After a failure it returns false, and the report
// stays in memory for syncPendingReports.
func (s *Service) syncReport(slot reportSlot) bool {
	store := s.reports
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	store.mutex.Lock()
	held := store.reports[slot]
	store.mutex.Unlock()
	if held == nil || held.unsynced == nil {
		return true
	}
	if err := durable.WriteFile(s.getReportPath(slot.kind, held.server), held.unsynced, 0o644); err != nil {
		s.config.Logger.Error("cannot store a report; it is kept in memory", "server", held.server, "error", err)
		return false
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	held.unsynced = nil
	return true
}

// syncPendingReports retries the writes that failed, evidence first, until one fails again.
func (s *Service) syncPendingReports() {
	if s.isDirectoryMissing {
		s.isDirectoryMissing = durable.MakeDirectory(s.directory) != nil
	}
	ids, _ := s.reports.summarize()
	for _, id := range ids {
		if !s.syncReport(id.getSlot()) {
			return
		}
	}
}
