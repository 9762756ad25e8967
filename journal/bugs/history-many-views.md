# Large requests of history into ten views exhausted the heap

- **Found by** an independent test of the limits.
- **How it showed.** A node with 768 MiB acknowledged three requests of 600,000 events, which were 18 million steps against a limit of 3.4 million. It ended with `OutOfMemoryError`, and again after a restart.
- **Cause.** `StepLimits` saw history only after the watermark had moved, which took about 30 s for one such request. Admission reserved nothing meanwhile.
- **Fix.** `StepReservations` charges a large batch one step per record and view, but no more than fit between the watermark and the present. A table whose reservations exceed the limit is refused until its watermark moves or the input is collected. A timeout of 30 s was tried and removed, because counting can take as long.
- **Test.** `StepReservationsTest`.
- **Cost.** Admission does not read event times, so a table's first input looks like history. Live input can be refused until its first watermark, if each batch can add a quarter of the limit: 84,000 records with ten views on 768 MiB. A replay of old events in such batches can be refused between two advances of the watermark.
- **Still open.** Smaller batches reserve nothing, so that a live burst into a new table is not refused. The batch that crosses the limit is accepted whole, and each node reserves only for its own batches. History can still exceed the limit in these three ways. A complete fix needs a batch's span of event time at admission.
