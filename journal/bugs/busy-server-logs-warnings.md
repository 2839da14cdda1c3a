# A busy server logged each refused upload as a warning

**Found by** a model, in a bulk load of 600 servers: 172 lines of `request failed`.

**Cause.** The error with the status 503 hid the public error inside it. So it was logged as an internal one, and the publisher read "internal error" instead of "server is busy".

**Fix.** It unwraps. `TestRefusalOfABusyServerIsPublicAndNoWarning`. It costs nothing.
