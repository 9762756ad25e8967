# `spillway produce` made sorted events late

**Found by** an independent test of the clients. Over a link of 40 Mbit/s, 3 to 7% of a file in time order became `late event` dead letters.

**Cause.** Four requests were in flight unless the table had a primary key, and the watermark followed the first to arrive.

**Fix.** The command always has one request in flight. Adding a case for `WATERMARK` would have left the deduplications and row streams that depend on the order too.

**Test.** `EventSenderTest.sendsNoRequestWhileAnEarlierOneIsInFlight`.

**Cost.** One run sends at most 1 MiB of events per round trip and commit, instead of 4 MiB. Run several commands for files whose order does not matter.
