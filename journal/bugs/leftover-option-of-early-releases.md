# A leftover --force-recovery of releases 0.1.0 and 0.2.0 took effect again

Version 1 of the cluster file does not record that the option was used. Release 0.6.0 inferred that from a term above 100,000.
The change to one cluster id per recovery removed that inference together with its test. A node that was upgraded with the option still set then forced a recovery if the other nodes started more than 5 s later.

A version 1 file now counts as having used the option, which needs no inference. The cost is one start without the option for an operator who upgrades from these releases and forces a recovery at the same time. The node's warning says so.
