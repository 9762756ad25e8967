# Engine

## Problem

Any split of a window into tasks must give the same rows, at under 500 ns per event, in a JVM that has
just started. The figures are in `docs/engine-performance.md` of commit `354d7a4`.

## Decisions

These were reasoned, not measured against an alternative.

- **Interpreted vectors, no code generation.** Generated classes would miss the workers' AOT cache.
  Every value is a long and a state byte, so CASE, keys and copies have one implementation. A failure
  is a state too, and selection vectors keep a skipped branch from running.
- **Groups in insertion order.** Slots hold only group numbers and nothing iterates them. Merging
  therefore never inserts in hash order, and the slot hash can have a per-process seed. Rows are
  radix-sorted once, at the end, which makes the output bytes independent of the split.
- **One order-preserving key encoding** serves composite keys, MIN and MAX of strings, and top-k.
- **DOUBLE sums in four 30-bit bins**: 33 bytes per group. An exact accumulator needs about 270.
  Compensated summation is more accurate than a plain sum but still depends on the order.
- **Dead letters are compressed on the executor.** Recompressing on the owner would give the same batch
  boundaries for every split, but would put per-record work for garbage input on a single node.
- **A failure after aggregation** cannot be a dead letter, because no record is at fault and the dead
  letters of that window may already be committed. A row per failed group was rejected: a reader that ignores
  `_error` would take it for a match, and a top-10 could grow to a million rows. One summary row remains.

## Measuring

The machine's load average was 15 to 160. Separate JMH runs of the same code differed by 40%, and one showed
the TRUE-filter change below as a 26% loss. The gains here come from a throwaway harness that ran both versions'
benchmark methods alternately in one JVM, in separate class loaders, on thread CPU time. Each is the
median of the paired ratios.

| Change | Case | Gain by itself | Kept |
|---|---|---|---|
| Cache regular expression results by input | `REGEX_REPEATED` | 7,294 to 859 ns | Yes |
| The same cache, when it never hits | `REGEX_DISTINCT` | 9% slower | Yes |
| No selection pass for a filter that is TRUE | `TWENTY_VIEWS` | 11%; none on `COUNTS` | Yes |
| Format a dead letter's timestamps once per range | `INVALID` | 11% | Yes |
| Result batches of 128 KiB, not 512 KiB | Encoding | 3% | Yes |
| Word copies in place of `arraycopy` for short text | Encoding; splitting string keys | 0 to -2%; 4% | No |

The first, third and fourth change were built together and measured on the cases that each one touches.
The two regular expression cases include the third change too. The decoder's changes are in
json-decoder.md.

## Wrong guesses

- The profile gave `arraycopy` half of the time of splitting string keys. That was the cache miss on the
  key, and it moved to the word loads.
- The first version already ran `COUNTS` at a minimum of about 450 ns, and the later changes gave it 2%.
  The gaps were in the other scenarios, above all RE2/J at ten times the cost of everything else.

## Open

- A regular expression over long strings that never repeat costs about 6 µs. It needs a DFA.
- Splitting a table of a million groups reads it once per key group, at about 120 ns per row. Partitioning
  the combiner by key group on arrival should remove most of that from the time after the close.
- Under C1 alone an event costs 1,250 ns. `Long.numberOfTrailingZeros` is not intrinsic there (8%).
