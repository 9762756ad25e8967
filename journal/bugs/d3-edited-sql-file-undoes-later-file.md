# D3: an edited SQL file undid a later one

**Found by** the independent tester of leads. After an unrelated table was added to the first file, a view that the second file replaces reverted, and another was deleted.

**Cause.** Only files with new content ran.

**Fix.** The cluster records the statements that it applied last. `SqlFiles` finds the definitions that an edit names or that lost a statement, and runs their statements from all files as one script,
from the last `CREATE` or `DROP` of each. A node whose unknown file is older than the applied one of that name does not start.

**Test.** `SqlFilesTest` makes random edits of three files and compares each result with a new cluster; 300 seeds passed. `StartupScriptsTest` covers older files.

**Cost.** Only the modification time tells an old file from an edit, so a stale file that was copied later still applies. An edit may be accepted in an order that a new cluster would refuse.

**Failed attempt.** Identifying a statement by its text alone failed 3 of 10 seeds, on duplicate and reordered statements. Its key now covers all earlier statements of its definition.

**Rejected.** Running all files again would bring back dropped views, and superseded statements need not fit the present tables.

**After the fix.** Its tester found two regressions. An edited `CREATE ... IF NOT EXISTS` reverted a view that a request had replaced; it now replaces only what the files made.
`DROP` and `CREATE` in two new files became a replacement; appended files now run one by one.
