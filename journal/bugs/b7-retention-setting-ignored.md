# B7: a removed or lowered retention was ignored

**Found by** the independent operations tester. Results were still deleted after 5 s once the setting was gone, and a lowered retention had no effect after a stop of 11 s.

**Cause.** A start applied only explicit settings. After an outage, ages stand still for 10 minutes.

**Fix.** The cluster records each node's setting, and the default returns when the last node loses it. Lowering the retention ends the delay for results; producer state keeps it.

**Test.** `ConfiguredLimitTest` and `AdministrativeCommandTest`.

**Cost.** A size, or an age above the default, that was removed before the upgrade stays in effect, so that the upgrade deletes nothing.
