package gateway

import (
	"net/url"
	"strings"
	"testing"
)

func TestMetalinkNameHasNoControlCharacter(t *testing.T) {
	catalog := newFakeCatalog()
	holder := startServer(t, catalog)
	catalog.setMirrors(holder)
	for _, name := range []string{"a\nb", "a\rb", "a\tb", "a\x01b", "a\x7fb"} {
		publish(catalog, name, []byte(name), holder)
		if actual := string(holder.fetch("GET", "/metalink/"+url.PathEscape(name)).body); !strings.Contains(actual, "<file name=\"a\uFFFDb\">") {
			t.Errorf("name=%q: expected U+FFFD in the file name of %s", name, actual)
		}
	}
}
