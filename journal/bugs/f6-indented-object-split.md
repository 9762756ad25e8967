# F6: an indented object was split into lines

**Found by** the independent input tester. An event with a member on its first line became dead letters, and an object nested in it was counted as an event.

**Cause.** Only a first line with nothing but `{` selected the JSON parser.

**Fix.** If the first line is incomplete, the reader looks ahead. The object continues if a later line adds a member to it or closes a part of it, which the line after a truncated NDJSON record never does.
An indented object after a compact first event had the same defect, and is now joined if it is valid.
A related lead was real: elements of an array were printed again with other escapes, so an object in a `STRING` column had other text than from NDJSON. `ValueRecorder` now copies their bytes.

**Test.** `EventReaderTest`.

**Cost.** A first line above 64 KiB is parsed whole. The digest of an array body with escapes differs from that of 0.2.0.
