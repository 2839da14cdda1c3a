package trustfile

import (
	"net/url"
	"strings"
	"testing"
)

// Clients append a route to a URL that another server attested, so the route must stay in the path.
func FuzzRouteStaysInThePathOfAServerURL(f *testing.F) {
	for _, seed := range []string{"https://mirror.example.org/", " http://[::1]:8470/a%20b ", "http://mirror.example.org/other?", "http://mirror.example.org#", "http://user@host"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		baseURL, err := ParseServerURL(text)
		if err != nil {
			return
		}
		if actual, err := url.Parse(baseURL + "/v1/status"); err != nil || !strings.HasSuffix(actual.Path, "/v1/status") || actual.User != nil || actual.Hostname() == "" {
			t.Errorf("ParseServerURL(%q) = %q, which with a route parses as %#v, %v", text, baseURL, actual, err)
		}
		if actual, err := ParseServerURL(baseURL); err != nil || actual != baseURL {
			t.Errorf("ParseServerURL(%q) = %q, %v, expected it unchanged", baseURL, actual, err)
		}
	})
}
