# N382: compiled patterns exceeded the heaps

**Found** by the independent limits tester. Four views of 70 patterns with 1,200 Unicode classes each hung the executors, and once ended the node.

**Cause.** The limits count instructions for each view. RE2/J copies a table of several kB for each `\pL`, which is one instruction. There were two twins: a search holds the bounds of every group for each instruction, which took 5.8 MB for 600 optional groups, and nothing limited the sum over a table's views.

**Fix.** `PatternSize` estimates all three, from measurements of 13 patterns. A script that grows a table's patterns past 192 MiB is refused. Executors count patterns when they evict plans, and a node skips the warm-up of a plan with more than 8 MiB of them.

**Rejected.** Counting a class as many instructions would have refused small patterns that work today.

**Cost.** Each script compiles the patterns of the tables that it changes once more. Views that an earlier release accepted stay, and have to be dropped if they do not fit.

**Test.** `ExpressionMemoryIT.patternsThatExceedAnExecutorAreRefused`.
