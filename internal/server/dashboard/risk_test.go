package dashboard

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

const riskPage = pathPrefix + "/dashboard/risk"

func TestOldVersionAtRiskLinksToThatVersion(t *testing.T) {
	f := newFixture(t, 9, 9)
	f.ledger.Publish(map[string][]byte{"surveys/results.csv": {1}})
	for _, target := range []string{overviewPage, riskPage} {
		f.checkPage(t, target, `path=surveys%2fresults.csv&epoch=1"`, "old version of epoch 1")
	}
}

func TestRiskPagesListEveryFileOnce(t *testing.T) {
	for _, fileCount := range []int{137, riskPageSize, 2*riskPageSize + 10} {
		f := newFixture(t, 9, 9)
		f.publishDirectory(fileCount)
		var contents [][]byte
		for index := range fileCount {
			contents = append(contents, fmt.Append(nil, index))
		}
		f.status.Repair.Shards, f.status.Repair.AtRiskFileCount = f.reportShards(contents...), int64(fileCount)
		if actual, expected := strings.Count(f.fetchPage(t, riskPage, http.StatusOK), "<li>"), min(fileCount, riskPageSize); actual != expected {
			t.Errorf("fileCount=%d: the first page has rowCount=%d, expected %d", fileCount, actual, expected)
		}
		bodies := f.fetchAllPages(t, riskPage)
		for index := range fileCount {
			if actual := strings.Count(bodies, fmt.Sprintf("<bdi>large/%06d<", index)); actual != 1 {
				t.Fatalf("fileCount=%d: index=%d is listed %d times", fileCount, index, actual)
			}
		}
		f.checkPage(t, riskPage+"?page=9", "Previous page")
		f.fetchPage(t, riskPage+"?page=0", http.StatusBadRequest)
	}
}

func TestRiskPageNamesEveryPathWithTheContent(t *testing.T) {
	f, files := newFixture(t, 9, 9), map[string][]byte{}
	for index := range 600 {
		files[fmt.Sprintf("copies/%03d", index)] = []byte("equal")
	}
	f.ledger.Publish(files)
	f.ledger.Retire("obsolete", "copies/599")
	f.status.Repair.Shards, f.status.Repair.AtRiskFileCount = f.reportShards([]byte("equal")), 1
	f.checkPage(t, overviewPage, "equal content count once", "Every path at risk")
	bodies := f.fetchAllPages(t, riskPage)
	for path := range files {
		if actual, expected := strings.Contains(bodies, "<bdi>"+path+"<"), path != "copies/599"; actual != expected {
			t.Fatalf("path=%s: isListed = %v, expected %v", path, actual, expected)
		}
	}
}
