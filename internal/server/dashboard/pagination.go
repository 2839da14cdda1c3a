package dashboard

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
)

const maxPageNumber = 1_000_000

// pagination numbers the pages of a list from 1. Previous and Next are 0 if there is no such page.
type pagination struct{ Number, Count, Previous, Next int }

func parsePage(query url.Values) (pagination, error) {
	number, err := strconv.Atoi(cmp.Or(query.Get("page"), "1"))
	if err != nil || number < 1 || number > maxPageNumber {
		return pagination{}, pageError{fmt.Errorf("page=%.40q must be a number from 1 to %d", query.Get("page"), maxPageNumber), http.StatusBadRequest}
	}
	return pagination{Number: number}, nil
}

// setItemCount completes p. The list may have shrunk, so that p is past its end.
func (p *pagination) setItemCount(itemCount int64, pageSize int) {
	p.Count = max(1, (int(itemCount)+pageSize-1)/pageSize)
	if p.Previous = min(p.Number-1, p.Count); p.Number < p.Count {
		p.Next = p.Number + 1
	}
}
