package node

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var modelSeedCount = flag.Uint64("model-seeds", 26, "number of seeds of TestMergesOfSeveralServersAgreeWithTheModel")

// mergeModel is an archive and the abandoned ledgers of its servers, which plan, report and release as the product does.
type mergeModel struct {
	*testing.T
	archive *ledgertest.Ledger
	servers []*abandonedLedgers
	trace   []string
}

func newMergeModel(t *testing.T, serverCount int) *mergeModel {
	m := &mergeModel{T: t, archive: ledgertest.Open(t, soleArchive)}
	m.archive.Advance()
	for range serverCount {
		fileSystem, directory := vfs.NewMem(), t.TempDir()
		require.NoError(t, fileSystem.MkdirAll(directory, 0o755))
		m.servers = append(m.servers, &abandonedLedgers{
			directory: ledger.Directory{Path: filepath.Join(directory, ledgerDirectory), FileSystem: fileSystem},
			genesis:   soleArchive.Genesis, options: ledger.Options{FileSystem: fileSystem}, logger: slog.New(slog.DiscardHandler),
		})
	}
	return m
}

func (m *mergeModel) recordStep(format string, arguments ...any) {
	m.trace = append(m.trace, fmt.Sprintf(format, arguments...))
}

// abandonCopy gives the server with index an abandoned copy of lost, and returns its path.
func (m *mergeModel) abandonCopy(index int, lost *ledgertest.Ledger) string {
	server := m.servers[index]
	copied, err := ledger.Open(server.directory.Path, server.genesis, server.options)
	require.NoError(m, err)
	require.NoError(m, errors.Join(copied.ImportLedger(m.Context(), lost.Ledger), copied.Close()))
	path, err := server.directory.SetAside(ledger.ReasonAbandoned)
	require.NoError(m, err)
	require.NoError(m, errors.Join(os.MkdirAll(path, 0o755), os.WriteFile(filepath.Join(path, markedMergesFileName), nil, 0o644)))
	m.recordStep("server %d abandons epoch %d", index, lost.Current().Header.Epoch)
	return path
}

// damageCopy damages each file with a name that contains pattern, in the ledger at path of the server with index.
func (m *mergeModel) damageCopy(index int, path, pattern string) {
	fileSystem := m.servers[index].directory.FileSystem
	names, err := fileSystem.List(path)
	require.NoError(m, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, pattern) }) {
		file, err := fileSystem.Create(filepath.Join(path, name), vfs.WriteCategoryUnspecified)
		require.NoError(m, err)
		_, err = file.Write([]byte("damaged"))
		require.NoError(m, errors.Join(err, file.Close()))
	}
	m.recordStep("its files %q are damaged", pattern)
}

// recoverArchive continues the archive from base in the next generation.
func (m *mergeModel) recoverArchive(base *ledgertest.Ledger) {
	base.Recover(certificate.Record{Generation: membership.GetGeneration(m.archive.Current().Header.Epoch) + 1})
	m.archive = base
	m.recordStep("recovery")
}

// listReports also releases the ledgers that are redundant.
func (m *mergeModel) listReports() (reports []merge.LostEpochsReport, ledgerCount int) {
	target := newMergeTarget(m.archive.Ledger)
	for _, server := range m.servers {
		paths, err := server.listPaths()
		require.NoError(m, err)
		for _, path := range paths {
			if _, isRedundant, _ := server.inspectLedger(m.Context(), path, target); isRedundant { // A damaged ledger fails.
				server.releaseLedger(path, func(string) error { return nil })
			} else {
				ledgerCount++
			}
		}
		reports = append(reports, server.reportLostEpochs(target))
	}
	return reports, ledgerCount
}

// mergeServer runs `recover merge --overwrite /` beside the server with index, and reports whether that has merged a history.
func (m *mergeModel) mergeServer(index int) (isMerged bool) {
	reports, _ := m.listReports()
	plan, err := m.servers[index].planMerge(m.Context(), newMergeTarget(m.archive.Ledger), merge.Choices{Overwrite: []string{""}})
	if err != nil || len(plan.LastEpochs) == 0 {
		return false
	}
	isMerged = true
	for _, report := range reports {
		if !isMerged || !slices.ContainsFunc(plan.Operations, func(operation changeset.Operation) bool { return operation.Kind.HasObject() }) {
			break
		}
		if epoch := plan.FindUnknownEpoch(report, m.archive.Current().Members.BaseEpochs); epoch != 0 {
			plan, isMerged = plan.PlanAnnouncement(epoch), false
		} else if plan.LacksUnreadableHistory(report) || plan.MayLackHistory(report) {
			plan, isMerged = merge.Plan{}, false
		}
	}
	m.recordStep("server %d: isMerged=%t operationCount=%d leftRetired=%q", index, isMerged, len(plan.Operations), plan.LeftRetired)
	for step, getRest, exists := plan.SplitFirstStep(); exists; step, getRest, exists = getRest(m.archive.Current().Header.Epoch).SplitFirstStep() {
		publication := changeset.Publication{MergedHashes: step.Hashes}
		if len(step.Operations) > 0 {
			publication.Stage = new(m.archive.Stage("merge", step.Operations...))
		}
		state := m.archive.Current()
		m.archive.Advance(changesettest.SignAt(soleArchive, state.Members, state.Header.Epoch, publication))
	}
	return isMerged
}

// listReadable returns the versions of l that are not retired, by their content.
func listReadable(t *testing.T, l *ledgertest.Ledger) map[content.Object][]manifest.Entry {
	versions := map[content.Object][]manifest.Entry{}
	require.NoError(t, l.Tree().Scan("", manifest.Key{}, func(entry manifest.Entry) bool {
		if !entry.IsRetired() {
			versions[entry.Object] = append(versions[entry.Object], entry)
		}
		return true
	}))
	return versions
}

// contentOracle knows only what the publisher has commanded. It saves no content after its retirement, and retires all versions of one at once.
type contentOracle struct {
	*mergeModel
	random    *rand.Rand
	contents  [][]byte
	isRetired map[content.Object]bool
	saveCount int
}

func (o *contentOracle) applyCommands(l *ledgertest.Ledger, commandCount int) {
	for range commandCount {
		index := o.random.IntN(len(o.contents) + 1)
		if index == len(o.contents) {
			o.contents = append(o.contents, fmt.Append(nil, index))
		}
		object := content.DescribeBytes(o.contents[index])
		if versions := listReadable(o.T, l)[object]; len(versions) > 0 && o.random.IntN(3) > 0 {
			for _, version := range versions {
				l.Apply(changesettest.RetireVersion(version, "test"))
			}
			o.isRetired[object] = true
			o.recordStep("epoch %d retires content %d", l.Current().Header.Epoch, index)
		} else if !o.isRetired[object] {
			o.saveCount++
			l.Publish(map[string][]byte{fmt.Sprint("file-", o.saveCount): o.contents[index]})
			o.recordStep("epoch %d saves content %d as file-%d", l.Current().Header.Epoch, index, o.saveCount)
		}
	}
}

// checkMerge requires that a merge beside the server with index gives no retired content a further version.
func (o *contentOracle) checkMerge(index int) {
	epoch := o.archive.Current().Header.Epoch
	o.mergeServer(index)
	for object, versions := range listReadable(o.T, o.archive) {
		if last := slices.MaxFunc(versions, func(a, b manifest.Entry) int { return int(a.AddedEpoch - b.AddedEpoch) }); o.isRetired[object] && last.AddedEpoch > epoch {
			o.Fatalf("the merge has published retired content at path=%q\n%s", last.Path, strings.Join(o.trace, "\n"))
		}
	}
}

// Up to three recoveries each lose one or two branches, with the merges in them. Some server has the end of each branch, possibly damaged.
func TestMergesOfSeveralServersAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			const serverCount = 4
			random, isDamaged := rand.New(rand.NewPCG(seed, 4)), false
			o := &contentOracle{mergeModel: newMergeModel(t, serverCount), random: random, isRetired: map[content.Object]bool{}}
			o.applyCommands(o.archive, 1)
			for range 1 + random.IntN(3) {
				base := o.archive.Fork()
				for range random.IntN(4) {
					o.checkMerge(random.IntN(serverCount))
				}
				for _, branch := range []*ledgertest.Ledger{o.archive, base.Fork()}[:1+random.IntN(2)] {
					o.applyCommands(branch, 2)
					o.abandonCopy(random.IntN(serverCount), branch)
					o.applyCommands(branch, random.IntN(3))
					index := random.IntN(serverCount)
					if path := o.abandonCopy(index, branch); random.IntN(12) == 0 {
						o.damageCopy(index, path, "MANIFEST")
						isDamaged = true
					}
				}
				o.recoverArchive(base)
			}
			for range serverCount + 1 {
				for _, index := range random.Perm(serverCount) {
					o.checkMerge(index)
				}
			}
			if isDamaged {
				return
			}
			expected := map[content.Object]bool{}
			for _, data := range o.contents {
				expected[content.DescribeBytes(data)] = true
			}
			maps.DeleteFunc(expected, func(object content.Object, _ bool) bool { return o.isRetired[object] })
			actual := listReadable(t, o.archive)
			if _, ledgerCount := o.listReports(); ledgerCount > 0 || !maps.EqualFunc(actual, expected, func([]manifest.Entry, bool) bool { return true }) {
				t.Errorf("ledgerCount=%d readable=%v, expected no ledger and %d contents\n%s", ledgerCount, actual, len(expected), strings.Join(o.trace, "\n"))
			}
		})
	}
}

// In each case, server 0 has a history that has saved lostSave, and only server 1 knows of its retirement.
func TestMergeRevivesNoRetirementOfAnotherServer(t *testing.T) {
	t.Parallel()
	retire := func(l *ledgertest.Ledger) *ledgertest.Ledger { l.Retire("test", "lost"); return l }
	publishOther := func(l *ledgertest.Ledger) *ledgertest.Ledger {
		l.Publish(map[string][]byte{"other": orphanedUpload})
		return l
	}
	for name, loseHistories := range map[string]func(m *mergeModel, base, saved *ledgertest.Ledger){
		"announcement of a lost merge": func(m *mergeModel, base, saved *ledgertest.Ledger) {
			m.abandonCopy(1, retire(saved.Fork()))
			m.recoverArchive(base.Fork())
			secondBase := m.archive.Fork()
			require.Equal(m, "isMerged", m.mergeServer(1), true)
			m.listReports()
			m.abandonCopy(1, publishOther(m.archive))
			saved.Publish(map[string][]byte{"third": []byte("third")})
			saved.Retire("test", "third")
			m.abandonCopy(0, saved)
			m.recoverArchive(secondBase)
			require.Equal(m, "isMerged", m.mergeServer(1), false)
		},
		"ledger that does not open": func(m *mergeModel, base, saved *ledgertest.Ledger) {
			m.abandonCopy(0, saved)
			m.damageCopy(1, m.abandonCopy(1, retire(saved)), "MANIFEST")
			m.recoverArchive(base)
		},
		"two branches of one generation": func(m *mergeModel, base, saved *ledgertest.Ledger) {
			m.abandonCopy(1, retire(saved.Fork()))
			m.abandonCopy(0, publishOther(saved))
			m.recoverArchive(base)
		},
		"purge": func(m *mergeModel, _, saved *ledgertest.Ledger) {
			epoch := saved.Current().Header.Epoch
			again, purged := retire(saved).Fork(), saved.Fork()
			publishLostSave(again)
			purged.Purge("lost", epoch)
			m.abandonCopy(0, again)
			m.abandonCopy(1, purged)
			m.recoverArchive(saved)
		},
		"retirement at one of two paths": func(m *mergeModel, base, saved *ledgertest.Ledger) {
			longer := saved.Fork()
			longer.Publish(map[string][]byte{"second path": lostSave})
			m.abandonCopy(1, retire(longer))
			m.abandonCopy(0, publishOther(saved))
			m.recoverArchive(base)
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMergeModel(t, 2)
			base := m.archive.Fork()
			publishLostSave(m.archive)
			loseHistories(m, base, m.archive)
			for _, index := range []int{0, 1, 0, 1} {
				m.mergeServer(index)
				if slices.ContainsFunc(listReadable(t, m.archive)[content.DescribeBytes(lostSave)], func(entry manifest.Entry) bool { return entry.Path == "lost" }) {
					t.Fatalf("the merge has published the retired file\n%s", strings.Join(m.trace, "\n"))
				}
			}
			if _, ledgerCount := m.listReports(); ledgerCount > 0 && name != "ledger that does not open" {
				t.Errorf("ledgerCount=%d, expected every merge to finish\n%s", ledgerCount, strings.Join(m.trace, "\n"))
			}
		})
	}
}
