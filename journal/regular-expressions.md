# Regular expressions on strings that rarely repeat

The cache of results helps only repeated strings. RE2/J took 10 µs for 140 distinct characters, twenty times the rest of an event.

## Options

Nanoseconds for one search and one group: the best pass over 20,000 random strings, in one JVM on a busy machine. RE2/J ran 4 passes, and the others 14.

| Pattern | Input | RE2/J 1.9 | SafeRE 1.1.0 | `java.util.regex`, unmetered |
|---|---|---|---|---|
| `\.\d+$` | Address | 618 | 433 | 108 |
| `^(\d+)\.(\d+)\..*$` | Address | 1,248 | 186 | 101 |
| `utm_source=([^&]+)` | URL | 2,231 | 388 | 164 |
| `^https?://(?:www\.)?([^/]+)/.*$` | URL | 11,378 | 1,981 | 198 |
| `(?i)bot\|crawl\|spider` | URL | 8,971 | 311 | 1,828 |

SafeRE follows the JDK's API, and stored plans have RE2's syntax, so it could not simply replace RE2/J. The JDK was faster on six of seven patterns.
So the JDK searches first, with 32 reads per input character, and RE2/J repeats a search that exceeds them. This applies only to printable ASCII
and to patterns that mean the same in both. Other input costs what it did.

`RegexTest` compares the two on random patterns. It found that RE2/J can report a group under `{0}` as empty, so that quantifier stays with RE2/J.
One run of 1.5 million patterns, over a quarter of them in the common syntax, then found no difference.

## Gain

`benchmarks/micro/run ExecutorBenchmark.execute`, ns per whole event, by [the method of the other changes](width.md#having-and-string-keys).

| Scenario | `354d7a4` | `ab68158` |
|---|---|---|
| `COUNTS`, which has no pattern | 526 / 481 / 591 | 587 / 445 / 662 |
| `REGEX_DISTINCT` | 1,012 / 1,111 / 1,377 | 812 / 663 / 1,012 |
| `REGEX_REPLACE` | 1,988 / 2,501 / 1,969 | 1,166 / 1,080 / 1,652 |
| `REGEX_LONG` | 10,183 / 11,479 / 11,639 | 3,422 / 3,192 / 3,944 |

An unanchored alternation still cost about 20 ns per character.

## Leading alternatives

The JDK tries every alternative at every index. The parser of the common syntax now also lists the characters with which a match can start, and the search
calls `lookingAt` only at those. Nanoseconds per call: the best of 60 passes over 5,000 strings, in the better of three JVMs each, on a busy machine.

| Pattern | Input | `find` | The filter for every pattern |
|---|---|---|---|
| `(Chrome\|Firefox)/([0-9]+)` | URL of 115 characters | 1,905 | 267 |
| `(?i)bot\|crawl\|spider` | URL | 2,300 | 913 |
| `utm_source=([^&]+)` | URL | 252 | 323 |
| `[.][0-9]+[.][0-9]+$` | Address | 246 | 276 |
| `\w+@\w+` | URL | 7,020 | 8,272 |

We expected a gain for all, but each `lookingAt` resets the matcher. So only a pattern with two or more leading terms uses the filter. With the filter,
`REGEX_LONG` took 2,251 / 1,311 / 1,505 ns per event against 3,456 / 2,243 / 2,732, in turn. A leading repetition, as in the last row, still needs a DFA.
