# A redirect to the same server lost the password

**Found by** a model tester. nginx's absolute `Location` led to status 401.

**Cause.** net/http takes the password from each URL by itself.

**Fix.** A redirect keeps it for the same host and port, or for an upgrade to https. A redirect from https to http is now refused anywhere in a chain.

**Test.** `TestRedirectKeepsThePasswordOnlyForItsServer`. nginx failed before, and passes.

**Cost.** None.
