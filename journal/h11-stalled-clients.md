# H11: librdkafka clients stall under overlapping faults (open)

**Found by** the independent history tester: a group stalled for 32 s and its producers for about a minute, while HTTP clients waited about 20 s.

**Tried.** The same schedule ran once on each release, on ten cores of a shared machine. The longest stall of a Kafka producer was 73 s on 0.2.0 and 80 s on 0.3.0, and that of an HTTP producer 27 and 36 s.
In the run of 0.3.0, 67,092 Kafka events had no answer at the end. On six cores that a build also used, the view with the UDF was still 116 s behind at the end, so its last windows were not checked.
No cause was found, and no short test shows it yet.

**A wrong lead.** The checker reported 15 violations in a table that is dropped and created repeatedly. All 15 events were acknowledged before the drop was answered, and so before the new table existed.
The new table's view reported the start of that same second as its `effective_time`, so the checker expected them there.
