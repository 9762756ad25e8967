# Which records are wrappers

## Problem

A valid Curio click with `"context": {"ip": ..., "country": ...}` was a dead letter (U1). `WrapperCheck` compared the number of columns in a nested object with the number at the top level,
with a lower threshold for 16 usual member names. Each counterexample had added a rule (F4, N40, N42, N75), and a sender could not predict the outcome: one more member in `context` turned a click into a dead letter.

## Options

| Option | A sparse event with a nested column name | An event inside a wrapper |
|---|---|---|
| Count columns | Depends on the counts | Depends on the counts |
| Never search a record that has a column | Counts | CloudEvents with a column `id` is a row of NULLs, silently |
| Search only named members, and refuse if one holds all missing columns | Counts | A wrapped event that omits one optional column is a row of NULLs, silently |
| Search only named members, and refuse if one holds any missing column | Counts, except under `data`, `payload` or `records` | Refused under those names and in named envelopes |

We chose the last. Its verdict depends on names alone, and where it is wrong for `data`, the result is a dead letter with a remedy instead of a wrong row.
A record without any column is still searched in full, because it can only give a row of NULLs. The count that told Debezium's truncates from audit events is gone too: Debezium's `source` has `connector` or `db`.

## What failed

A first version searched `before` and `after` only in a complete Debezium envelope. `{"k":1,"op":"c","after":{...}}`, which transformations can produce, then counted as NULLs, so `op` alone now identifies the envelope.

## Cost

`{"id":"e","order":{"product_id":8,"quantity":3}}` was refused, and now counts with NULLs. Feature level 2 names more envelopes: see [that bug](bugs/segment-envelope-counts-as-nulls.md). `EnvelopeTest` has the contract, and `JsonDecoderTest` compares it with a second implementation.
