# A gateway's temporary files exceeded `--cache`

**Found by** the serving reviewer, a model: `serving-review/gateway-spill-exceeds-cache-size`. With `--cache 0`, slow listers kept 159 MB in the cache directory.

**Cause.** The temporary files of 850d78e were bounded by a server's spare space, which a gateway does not have.

**Fix.** On a gateway they get up to half of `--cache`, and the cache yields that space.

**Test.** `TestCacheFlagBoundsAGatewaysTemporaryFiles` failed without the fix.

**Cost.** A gateway has 128 MiB for them by default, not 1 GiB. Beyond that it shortens S3 pages or answers 503, as before 850d78e.

**Script.** It passes, and so does its control.
