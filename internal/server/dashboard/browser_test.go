package dashboard

import (
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	cdplog "github.com/chromedp/cdproto/log"
	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testbrowser"
)

var screenshotDirectory = flag.String("screenshots", "", "write a picture of each page to this directory")

func TestPagesWorkInABrowserWithoutScriptsOrOutsideRequests(t *testing.T) {
	f := newFixture(t, 9, 18)
	f.publishDirectory(listingPageSize + 1)
	server := httptest.NewServer(f)
	t.Cleanup(server.Close)
	ctx := testbrowser.Start(t)
	var requestCount atomic.Int64
	if err := chromedp.Listen(ctx, func(event any) {
		switch event := event.(type) {
		case *network.EventRequestWillBeSent:
			requestCount.Add(1)
			if !strings.HasPrefix(event.Request.URL, server.URL+pathPrefix+"/") {
				t.Errorf("%s requested %s", event.DocumentURL, event.Request.URL)
			}
		case *cdplog.EventEntryAdded: // A request that the content security policy blocks appears only here.
			if event.Entry.Source == "security" {
				t.Errorf("the browser logged: %s", event.Entry.Text)
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
	if _, err := chromedp.Call(ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: true}); err != nil {
		t.Fatal(err)
	}

	for _, width := range []int64{360, 1280} {
		testbrowser.Run(ctx, t, chromedp.EmulateViewport(width, 700))
		for _, page := range pages {
			testbrowser.Run(ctx, t, chromedp.Navigate(server.URL+page.target))
			// The debugger can evaluate expressions while the page's own scripts are disabled.
			for _, condition := range []string{
				fmt.Sprintf("document.body.innerText.includes(%q)", page.expectedText),
				"document.querySelector('#injected') === null",
				"(document.querySelector('.risks')?.offsetTop ?? 0) < innerHeight",
				"document.styleSheets[0].cssRules.length > 0",
				"[...document.querySelectorAll('html, .scroll')].every(element => element.scrollWidth <= element.clientWidth)",
			} {
				if !testbrowser.Run(ctx, t, chromedp.Evaluate[bool](condition)) {
					t.Errorf("%s at width=%d: %s is false", page.name, width, condition)
				}
			}
			if *screenshotDirectory != "" {
				path := filepath.Join(*screenshotDirectory, fmt.Sprintf("%s-%d.png", page.name, width))
				require.NoError(t, os.WriteFile(path, testbrowser.Run(ctx, t, chromedp.FullScreenshot(100)), 0o644))
			}
		}
	}

	testbrowser.Run(ctx, t, chromedp.Navigate(server.URL+pathPrefix+"/"))
	for _, selector := range []string{`nav a[href$="/files"]`, `a[href$="path=large"]`, `a[rel=next]`, `td.name a`} {
		if _, err := chromedp.RunResponse(ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
			t.Fatalf("click %s: %v", selector, err)
		}
	}
	if actual, expected := testbrowser.Run(ctx, t, chromedp.Title()), fmt.Sprintf("/large/%06d ", listingPageSize); !strings.HasPrefix(actual, expected) {
		t.Errorf("title = %q, expected it to start with %q", actual, expected)
	}
	if actual := requestCount.Load(); actual < int64(2*len(pages)) {
		t.Errorf("requestCount = %d: the listener missed requests", actual)
	}
}
