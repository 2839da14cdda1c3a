package dashboard

import (
	"fmt"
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

func TestRiskPageListsUpToItsLimit(t *testing.T) {
	for fileCount, expected := range map[int]int{137: 137, 510: 500} {
		f := newFixture(t, 9, 9)
		f.publishDirectory(fileCount)
		var contents [][]byte
		for index := range fileCount {
			contents = append(contents, fmt.Append(nil, index))
		}
		f.status.Repair.Shards, f.status.Repair.AtRiskFileCount = f.reportShards(contents...), int64(fileCount)
		if actual := strings.Count(f.fetchAllPages(t, riskPage), "<li>"); actual != expected {
			t.Errorf("fileCount=%d: rowCount = %d, expected %d", fileCount, actual, expected)
		}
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
