# N54 to N56: dead added nodes, an outage of the scaler, and unbounded logs

**Found by** an independent tester, as leads.

| Id | Cause | Fix | Test |
|---|---|---|---|
| N54 | The scaler drained only live nodes that its provisioner listed, so a dead one stayed a member | Outside a burst, it drains any id of its range that has been down for 60 s | `NodeScalerTest.drainsAddedNodesThatStayDownAfterTheBurst` |
| N55 | `autoscale` ended at the client's timeout of 60 s, like a one-off command | After its first answer, only a rejection ends it. It also leaves a node that does not serve | `AutoscaleCommandTest` |
| N56 | `cluster start` appended to its logs until the disk was full | At 64 MiB a log is copied to `NAME.log.1` and truncated | `ChildProcessTest` |

The tests of N54 and N55 fail with their fixes reverted. `ChildProcessTest` still passed if the supervisor never rotated a log, so `ClusterLifecycleIT.rotatesALogAbove64MiB` was added, which fails then.

**Cost.** A line that is written between the copy and the truncation is lost. A pipe would lose none, but a paused supervisor would then block its nodes.
