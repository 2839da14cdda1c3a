# One reader behind a proxy could fill the connection table

**Found by** a model tester, as a lead from the code.

**Cause.** The table and the byte budgets identified a client by the address of its connection, whatever `trusted_proxies` said.

**Fix.** Each request of a trusted proxy assigns its connection to the forwarded client, for the table, the budgets and the work queues.

**Test.** `TestOneReaderBehindAProxyCannotKeepOthersFromConnecting` fails without the fix.

**Cost.** With `trusted_proxies`, a request parses one address, and takes the lock of the table if its client differs from the last one.
