# How much of Calcite the planner uses

Every node plans its `--sql` files at start, in a cold JVM. A refusal must name its position, and
integer and decimal results must never wrap.

| Option | Cold time for the views of `curio.sql`, 3 alternating runs | Libraries |
|---|---|---|
| A. Calcite's parser, validator and `SqlToRelConverter` (`Frameworks`, 1.36) | 2,277, 2,814 and 1,623 ms | 45 jars, 27 MB |
| B. Flink's Calcite parser, then our own binder on its syntax tree | 776, 635 and 750 ms | 14 jars, 16 MB |

Measured inside the process, on 3 cores of a shared AMD EPYC machine, JDK 25, no AOT cache. A was a
prototype that stopped at the relational tree, with a hand-registered table of five columns and no
DDL. B is the whole planner, including `CREATE TABLE`.

We chose B. Besides the time, Calcite 1.36's relational tree carries no source positions, so what
the engine cannot run could be refused only without one. Its type rules (`INT * INT` and `SUM(INT)`
are `INT`) would have had to be replaced too. A view has no joins, so it is a chain of operators, and
there is nothing for an optimizer to reorder. The cost is that name resolution and type checking are
our code, which is why they are tested against DuckDB.

## Wrong guesses and failures

- We expected a limit of 1 MiB to bound parse time. The parser is quadratic in the operators of one
  expression: 5,000 additions took 0.6 s and 100,000 took 21 s. A statement is now limited to 20,000 tokens.
- Inlining makes a plan exponentially larger than its text (`NULLIF` nested 40 times), so plans have
  their own size limit.
- The first random comparison with DuckDB 1.5.6 had two mismatches in 2,000 seeds. Both were in the
  oracle. Its optimizer makes `DATE_TRUNC(...) <> constant` true for a NULL timestamp (a two-row table
  gives a count of 2 with it and 1 without), so the test turns the optimizer off. It also drops the
  fraction when it unifies `DECIMAL(38, 0)` with a type of larger scale, so the generator casts first.
- A test of `SUM(DOUBLE)` first demanded the exact sum of values from 1 to 1e300. The engine promises
  less: the same bits in any order, from at least 90 bits below the largest input. The test now checks
  exactness within that range and order independence beyond it.

## Review of the tests that changed after a failure

A separate review found the DuckDB comparison as strict as before. Both changes are on the oracle's side or in the
generator, no seed is skipped, and every row and the row count must still be equal. Mixing `DECIMAL(38, 0)` with a
larger scale without a cast is no longer generated. The `SUM(DOUBLE)` test is weaker than its first form, which demanded
more than `docs/sql.md` promises. It is exact over 18 decimal orders of magnitude, where a plain sum of doubles fails.
