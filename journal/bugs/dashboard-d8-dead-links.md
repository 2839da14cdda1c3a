# A deleted file's breadcrumb and `/dashboard/` gave 404

Found by the dashboard tester, a model, in a browser on 24 servers. It has no script.

**Cause.** A directory exists only while it has a current file, and the prefix had no route.

**Fix.** Such a directory is text in the breadcrumbs. `/dashboard` and `/dashboard/` redirect to the overview. A listing of a past epoch would be a new page.

**Tests.** `TestBreadcrumbsLinkOnlyToExistingDirectories` and `TestDashboardPrefixRedirectsToTheOverview` failed before the fix.
Another model saw both fail with the fixes undone.

**Cost.** One lookup for each parent directory.
