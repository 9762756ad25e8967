# G3: `order_by` sorts timestamps wrongly

**Found by** the independent client tester: `10:00:00Z` sorted after `10:00:00.250Z`.

**Cause.** Timestamps were compared as text, which omits a zero fraction.

**Fix.** A column whose current type is `TIMESTAMP` is compared by time. Its twin: strings were compared by UTF-16 unit, so an emoji sorted before U+FF71. They now compare by code point.

**Test.** `WindowQueryTest.timestampsSortByTimeAndStringsByCodePoint`.

**Cost.** One parse per sorted timestamp.
