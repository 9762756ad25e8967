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
