# An excluded mirror offered itself, and other false statements of the pages

**Found by** a model tester in a browser. The listing, the sitemap and the evidence of an excluded mirror named itself. Without a quorum, each mirror blamed only itself. A search for `{x}{y}.json` was 400, a README's `#heading` led nowhere, and the dashboard counted a renamed file's holders by the wrong epoch.

**Cause.** Those pages did not ask for the mirror's state, or for the epoch of the file's bytes.

**Fix.** The listing warns, and its buttons, the sitemap and the evidence lead to a verified mirror. The links of its entries stay relative, which wget and rclone need. A mirror that reaches half of the voters says that the archive cannot save. Holders are counted by the object's epoch.

**Tests.** `TestListingOfAnExcludedMirrorOffersAnother`, and `versions_test.go` of `dashboard` and `datasets`.

**Cost.** One lookup by ID for each file on a page of the dashboard.
