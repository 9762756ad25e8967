# One writer of replicated state

## Problem

Each node applied its own `sql.files` and retention settings at every start, beside the API. A node cannot know whether a difference is a new edit, an old copy of the file, a rollback,
or the result of a later request. About 1,000 lines inferred that from digests, modification times and statement histories. D3, N7, N17, N72 to N74, N340, N345 and N346 each added a rule,
and U2 showed that a reverted file was still ignored without a message: a view gave 500 for an amount of 5.

Delayed requests had the same cause (C2, N120). A node dated a request from the last response on its connection, and a proxy that connects late defeats any such rule.

## Decision

- Files and settings apply only while no script has committed. A node with pending files answers 503 to scripts, so that a fast client cannot displace them.
- Afterwards a node only compares: it plans its files against the catalog, and warns with the command that applies them.
- `cluster start` is a client. The digest that it applied last commits with the catalog, so it survives a crash, a backup and an upgrade.
- All administrative changes share one revision, which `If-Match` names and `ApplyAtRevision` checks at the commit.

## Options

| Option | Outcome |
|---|---|
| Compare by planning at each start | Loading the planner takes seconds of CPU time, just when a restarted node gets its work back. The cluster therefore stores the digest of the files that are known to match, and any script that changes or drops a definition clears it |
| Compare digests only | It warns forever after a comment is edited, or after the same change was made with `spillway sql` |
| Keep the record of `cluster start` in its directory | An upgraded directory has none, so the first start would have applied every file again and undone later requests |
| Apply only the changed file | An edit of the first file then undoes an override in the second (D3). So the statements of later files about the same definitions run too |
| Apply all files if one has changed | A view that a request has dropped returns after an edit of another file |
| Let `IF NOT EXISTS` replace after an edit | That is the guess of N346 again. It now keeps its SQL meaning, and the comparison reports the difference |
| One revision per catalog, retention and node | It needs a resource and a right for each. With one revision, unrelated changes conflict, but a command that gets 412 knows that nothing was applied and repeats the request |
| Refuse `If-Match: *` | HTTP defines it, and a test or a one-off `curl` needs no protection |
| Require `If-Match` for every change | It breaks each documented `curl` command, for changes that can be undone |

## Cost

A request without `If-Match` that deletes nothing is protected only by its closed connection, which the node checks directly before it proposes the change.
An edit of `cluster.retention-ms` needs a request instead of a restart.
