# K7: a redirected batch left the producer's history

A Java producer's redirected batch is stored before it gets its error, so four successors commit with it, and four more behind its retry. If the answer to that retry was lost,
the batch was the ninth from the end of a history of eight, and failed as "perhaps stored".

The history now has nine batches, from entry version 9 on. That suffices only because a duplicate is no longer redirected: each further redirect admitted four more successors.
