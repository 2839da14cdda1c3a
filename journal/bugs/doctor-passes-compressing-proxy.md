# `doctor` passed a proxy that compresses only longer responses

**Found by** the third clients tester, a model. nginx had `gzip_min_length 1000`.

**Cause.** It requested only the short `/v1/identity`.

**Fix.** It also requests the dashboard's first page. nginx compresses HTML whatever `gzip_types` says.
A proxy that exempts both responses still passes, and nginx exempts the page while it is a 503.

**Test.** `TestProxyThatCompressesOnlyLongResponsesFails`, seen to fail.

**Cost.** One request. A proxy that compresses only HTML now fails too.
