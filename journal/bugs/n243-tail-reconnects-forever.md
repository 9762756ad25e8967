# N243: `tail` reconnected forever, silently

**Found by** the independent client tester, as a lead.

**Cause.** The command skipped error events, and assumed that the next request would get the same error as a status. But a stream reads rows only after status 200, so rows that no node can deliver failed again inside each new stream.

**Fix.** It prints the first failure since its last progress. A second one ends it with exit code 1 unless it is retriable, and retriable ones end it with code 3 after `--timeout`. A new position or a heartbeat is progress.

**Test.** `TailCommandTest`, against a mock server. On a real node with a damaged result segment, `tail --timeout 10` of 0.4.0 was still silent after 70 s. Now it names the chunk and exits with 3 after 19 s.

**Cost.** A `tail` whose rows stay unreadable for longer than its timeout now exits, as it does when no node answers.
