# Worker platforms and Kafka Connect

A user could not start workers on a container or function platform without a fork, and Kafka Connect delivered nothing from a source
partition that the table lacked.

## Workers

- The extension point is in the launcher, not `Router.addLauncher`: a platform's SDK would otherwise run on a node's main loop.
- We assumed that a worker's credential was single-use. It is valid until the secret changes, because a worker reconnects to other nodes,
  and platforms record environments. So a platform gets a ticket, which the requester exchanges once while the launch is pending.
  An expiry time in the credential would need synchronized clocks, and would still allow a second use.
- `bin/spillway` has the server's libraries on its class path, which would hide a UDF's own versions of them on platform workers only.
  The worker narrows `java.class.path`, from which the UDF loader is built.
- A plugged-in provisioner is useless under `cluster start`, which listens on loopback, so it has its own command.

One `fraud` burst from 2,000 to 30,000 events/s through `launcher.command` was exact over 528,000 events. Its one worker connected after
1.07 s, including the injected 100 to 300 ms, and ran 8.8 of the 10.8 task CPU-seconds. The burst's p99 was 4.7 s, on three cores
of a 32-core machine with a load average of 94. What the missing AOT cache costs on a quiet machine has not been measured.

## Asynchronous launches

Container and function platforms return at once, which ended the slot and revoked the key. They also need seconds, while a launch was repeated after 1.2 s and cancelled after 8.

| How the launcher learns of a detached worker's end | Verdict |
|---|---|
| A connection from the worker | A worker host needs no open port |
| A status command | Each platform needs one, and polling it is slow |
| The router's kill alone | A worker that dies after its owner would keep its slot and key forever |
| **Each owner lists its workers, to launchers with a platform** | A live owner's loss revokes the key at once. The worker of a failed owner has 6 s to be adopted |

The same lists give the launcher its platform's start time, from which it derives when a launch is late. A key whose worker dies before it is ever listed stays valid until the start's timeout.

A command's worker gets the launcher's AOT cache through a file of JVM options. Its training calls no UDF, because a platform may be there to keep user code away from the cluster's secret.
From the request to the connection, in five starts each on a quiet machine, a child process took 97 to 105 ms, a command's worker with the cache 136 to 187, and one without it 276 to 318.
Beyond a child's work, it runs the script and exchanges its ticket.
Building the cache in the worker would cost CPU-seconds in a burst, and its container is then discarded.

## Kafka Connect

| Option | Outcome |
|---|---|
| The connector alone | No event arrived in 90 s |
| Raise `cluster.partitions` | Not tried: it is fixed at creation, and a source topic can grow |
| Accept any partition number on the server | Not tried: the Java producer waits for the partition to appear in the metadata |
| A transformation that clears the partition | Chosen. 1,200 events from 12 partitions were counted once in a table with 2, also across SIGTERM. After SIGKILL, all 1,200 since the last offset flush were counted again |

## Python and Go clients

confluent-kafka 2.14, kafka-python 2.3, franz-go 1.22 and sarama 1.62 each sent 3,000 events in each of three runs to three nodes, with
the documented settings. A node was killed in two of the runs. Every event was counted once, and each client read keyed results.
The Go clients were built from source, with their calls to compression libraries adapted to Debian's older versions.
