# N242: `produce` failed at a request that was too large

**Found by** reproducing an earlier lead. With views that add much state per event, the command's requests of 1 MiB got 413, and no option made them smaller.

**Cause.** It treated 413 as any other rejection.

**Fix.** It halves the request until the parts are accepted, and fails only at a single event. The first part reuses the sequence, so an earlier attempt of the whole that commits late causes `content_mismatch`, and no double count.

**Test.** `EventSenderTest`. On real nodes, with group keys of 20,000 characters, release 0.4.0 stopped after 17 of 20,000 events; now all are counted.

**Cost.** Each request is halved anew, so nodes run about one more dry run per accepted part.
