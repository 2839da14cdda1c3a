# Leads on the operator's tools

The operations tester, a model, noted these, most from the code. That of the verifier is from the list of contradictions in the documents.

| Lead | Cause and fix | Test, which failed before |
|---|---|---|
| A repeated stop did not reach `state_hook`, which then stayed at the last running state | The report shared the log's filter for equal messages. Every stop is reported, and the hook ignores an equal state | `TestEveryStopIsReportedToTheStateHook` |
| `init` and `join` replaced an `archive.json` | They refuse a directory with the file of another archive. An invitation to the same archive is still renewed, and `request.json` replaced | `TestSetupKeepsTheArchiveFileOfAnotherArchive` |
| The owner's backup list lacked `archive.json` | The manual lists it | None |
| The JavaScript verifier called a certificate of over 500 MiB invalid | It exits 1 and names the command that can check it | "the command's exit code gives the result" |
| A log pipe that blocked stopped the attestations (seen by the tester) | Services waited in their log calls. A call waits at most 1 s, and lines are dropped until that write ends. A queue was rejected: it loses the last lines of a crash. Each line costs a goroutine | `TestBlockedLogOutputDoesNotBlockTheServer` |
