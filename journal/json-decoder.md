# JSON decoder

## Problem

The executor's budget is 500 ns per event. The batch reader takes about 260 of them, and Jackson alone
takes 480 or more. A worker also has to be useful within a few hundred milliseconds of its start. A
decoder of our own had to be twice as fast as the best library and validate fully.

## Options

Four of 14 members from 10,000 events in one buffer. The machine was overloaded, so the warm figures come
from a throwaway harness that ran `JsonBenchmark` for every candidate in one JVM, in separate class
loaders, alternately, on thread CPU time. The ratio is the median over 343 rounds.

| Parser | Warm, minimum ns | Ratio to ours | Cold, ms for 10,000 events |
|---|---|---|---|
| Ours | 120 | 1 | 48 |
| fastjson2 2.0.66, name hashes | 348 | 2.4 | 311 |
| Jackson 2.23, streaming | 522 | 4.0 | 186 |
| simdjson-java 0.4.0, tape | 640 | 4.9 | 1,187 |
| simdjson-java, schema-based | 19,900 (JMH) | | 1,615 |

The schema-based interface of simdjson-java reflects on the target class in every call. Its cold time
is why we did not build a Vector API variant: that code is slow until C2 has compiled it.

With a new member order in every batch, fastjson2 takes 2.4 times as long as ours. With a new order in
every event it takes only 1.3 times as long, and in the JMH runs the two were level: **that case misses
the factor of two.** Each member's type is then an unpredictable branch for any parser.

## Design

- Each member remembers the literal bytes that last followed its value, such as `,"amount":`. Two masked
  word comparisons then replace tokenizing, validating and looking up the next name. The bytes are learned
  from the input, so any order, whitespace and nesting gets the same path, unknown members too.
- A zero byte after the record replaces every limit check.
- Strings and digits are scanned eight bytes at a time. Strings stay in the decompression buffer.

## Changes, each against the version before it

| Change | Fixed order | Shuffled | Kept |
|---|---|---|---|
| Learn from one record in 16, not from every miss | -1% | -11% | Yes |
| Look up names of up to 15 bytes as two words, with no branch on the length | +2% | -21% | Yes |
| Convert integers of up to 8 digits from the word that found their end | -10% | -3% | Yes |
| Scan strings 16 bytes per iteration | +4% | +4% | No |
| Count 16 digits without a branch | +2% | -2% | No |

Doubles of 16 to 19 digits went to `Double.parseDouble`, which allocates. A long division by the power of
five replaced that. It was done for the allocation and not timed.

## Generated code

In a cluster JSON was 28% of an executor. C2's code for the loop had about 55 instructions per member, most of them loads of the prediction, bounds
checks and dispatch. The variants ran alternately in one JVM on batches from a node's log, as above. The figures are the change of the whole executor's median, from about
600 ns per event, with one entry per JVM.

| Variant | Change, ns | Kept |
|---|---|---|
| An inner loop without calls, for predicted members with plain values | -19 / -5 / +15 | No |
| The same with `-XX:-UseFPUForSpilling`, since C2 kept the position in a vector register | -20 / -24 | No |
| The same loop, with strings scanned 64 bytes at a time by the Vector API | +25; -31 with that option | No |
| The record's text without its scalars, interpreted as a flat list of steps | -1 | No |
| Straight-line code for this one schema, as an upper bound | -74 / -80 / -74 | |
| The same with the Vector API | -70 | No |
| Code generated from that list, which calls the general number decoder | -36 / -35 | |
| ... with a separate call for short integers, which C2 can inline | -51 | |
| ... and one comparison for `null` | -61 / -70 | **Yes** |

When the core was not contended, the gain was 20 to 27 ns of 400. With JMH's inputs and the [varint change](cpu-per-event.md#the-executor-in-a-cluster): `COUNTS` 591 to 550,
`NESTED` 772 to 629, `INDENTED` 625 to 574, and `INVALID` unchanged. Input without a dominant shape lost 2 to 3%: `REORDERED` 658 to 681, and `SHUFFLED` 1,166 to 1,189.

- The first generated class took 45 and 79 ms on the task thread, which could have delayed a window. It now has its own thread.
- New workers on one core needed 1.15 and 1.18 CPU-seconds for their first 96,000 records, instead of 0.78 and 0.86 (medians of seven starts). So only resident executors generate code.

## Wrong guesses

- The first benchmark gave each event its own array and made ours copy it. That measured cache misses:
  291 ns against fastjson2's 346. An executor reads one warm buffer, so every parser now does.
- Wider scans were expected to help. Most values end within two words, so they only added work.

## Fuzzing

The seeded test compares 120,000 generated and mutated records with Jackson. Jazzer found one difference
after 226,000 inputs: Jackson refuses an escaped unpaired surrogate in a member name, though it accepts one in a
value. RFC 8259's grammar allows both, and rejecting an event for an unread name helps nobody, so the
decoder stayed and the oracle now replaces such escapes first. The next run, 978,000 inputs in 300 s, found
nothing. Nor did 25.7 million inputs to the batch reader in 240 s.

For generated code, the seeded test compiles the shapes of 3,000 records and decodes 20 variants of each. Jazzer found nothing in 167,000 inputs (60 s).
