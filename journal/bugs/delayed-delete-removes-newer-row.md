# A DELETE that had timed out removed a newer row

**Found by** an independent test of the clients. A node paused for 1.3 s with a `DELETE` in its socket. The client repeated it elsewhere and wrote the row again, and the node then applied the first attempt.

**Cause.** `DELETE /rows` accepted requests without a producer key, as if a deletion were idempotent. It is so only while no write lies between its attempts.

**Fix.** It needs a key or a sequence like every other write, unless the table is `at-least-once`.

**Test.** `RowApiTest.deletionWithoutAProducerKeyIsRefused`.

**Cost.** A client that sent no header gets 400, `idempotency_required`.
