# Giving patterns Java's meaning in linear time

## Problem

RE2/J defined the meaning of a pattern, and the dialect is Flink's, which uses `java.util.regex` (Q1). `$` did not match before a final line end, `.` matched CR, and `[\W&&[^ ]]` was another class.
The existing test compared the JDK with RE2/J only on the patterns and texts where we knew that they agree.

## Options

| Option | Result |
|---|---|
| The JDK alone, with a limit on reads | `(a+)+$` makes valid records dead letters, and repeated groups overflow the stack |
| Translate to RE2 | Not built. Java's `$` is a lookahead, which RE2 cannot express, and classes would need a second implementation |
| SafeRE 1.1.0 | Of 27,135 random patterns that we accept, it refused 280 and gave another result for 43; the ones that we looked at had `\b` next to a combining mark. It exposes no program size and takes its input as a string, so our limits on one search could not apply |
| Pike's algorithm over leaves that the JDK evaluates | Chosen |

`RegexParser` reads only groups, alternatives and repetitions. Each class, escape and anchor is compiled by the JDK with its flags, so its meaning is Java's by construction.
The JDK still searches first, with 32 reads per character, now for any text without surrogate pairs. RE2/J is removed, and `Re2Patterns` converts stored plans.

## What the comparison needed

- Java ends a repetition after an empty iteration, even below its minimum. So a state counts the enclosing iterations that are empty so far. Refusing such patterns would have refused the common `([/\w.-]*)*`.
- The JDK does not restore captures inside a repeated group of a fixed length. Reading such a group is refused. Refusing every capture inside a repetition would have refused `(?:([^,]*),){3}`, the usual way to take a field.
- We assumed that a literal means the same alone and in a sequence. `RegexTest` found that `(?iu)ßß` matches a capital ß, and `(?iu)ß` does not.
- A first version refused `(?P<name>...)`, as Java does. That broke working scripts for no gain, since it cannot mean anything else.
- The JDK can match the empty string inside a surrogate pair. We keep skipping that position, because half a pair is no valid string.

One run of 2,000,000 random patterns with 12 texts each then found no difference, with and without the JDK's first attempt.

## Speed

Nanoseconds for one search and one group: the best of 15 passes over 3,000 strings after a warm-up, in three JVMs each, in turn, on a busy machine. A URL has about 100 characters.

| Pattern | Input | 0.6.0 | Now |
|---|---|---|---|
| `\.([0-9]+)$` | Address | 387 / 473 / 223 | 588 / 390 / 355 |
| `utm_source=([^&]+)` | URL | 369 / 409 / 242 | 316 / 320 / 307 |
| `(?i)(bot\|crawl\|spider)` | URL | 942 / 1,201 / 871 | 1,295 / 846 / 958 |
| `utm_source=([^&]+)` | URL with é | 4,059 / 3,928 / 2,604 | 264 / 177 / 169 |
| `utm_source=([^&]+)` | URL with an emoji | 3,761 / 3,533 / 2,640 | 2,298 / 1,385 / 1,409 |
| `^https?://(?:www\.)?([^/]+)/.*$` | URL with an emoji | 17,636 / 14,279 / 12,916 | 16,499 / 15,512 / 14,787 |
| `(?i)(bot\|crawl\|spider)` | URL with an emoji | 13,941 / 12,099 / 11,274 | 2,541 / 1,646 / 1,722 |
| `utm_source=([^&]+)` | 20 kB | 32,307 / 29,315 / 28,323 | 25,743 / 22,924 / 24,958 |
| `(a?){500}b`, in ms, one pass | 20 kB of a | 702 / 683 / 511 | 661 / 636 / 646 |

The first three rows run the same JDK search in both, and differ by noise.
