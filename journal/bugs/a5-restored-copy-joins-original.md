# A5: a restored copy corrupted its original

**Found by** the independent operator tester. A copy of five disks was started on other addresses, and the running original then served the copy's rows.

**Cause.** The copy dialed the addresses that its disks remembered, and any connection moved a peer's address.

**Fix.** A disk that starts on a new address, with new seeds of which none is a member, derives a new branch from those seeds. All nodes of the copy derive the same one
without a message. It is stored only once the copy runs, so a start with mistaken options changes nothing.

**Tests.** `copyOnOtherAddressesRunsApartFromItsOriginal` and `nodeThatKeepsItsAddressFollowsSeedsThatMoveWithTheirDisks` in `ClusterIdentityTest`.

**Cost.** See [cluster identity](../cluster-identity.md).

## On the address of a drained node

The independent identity tester restored a copy that reused one address. Its seeds then named a stored member, so its nodes took themselves for moved ones: one left as drained, and the others were refused.

The disks alone cannot tell such a copy from a partial move, so a contact decides. A node with new seeds becomes a copy if the original has a leader, does not count the node's address as a member,
and neither is among its seeds nor has the same ones. It drops the feed until it has heard such an announcement, because the first entry would bind it.
Deciding by the share of new seeds was considered and dropped, because it would split a cluster of which only the moved nodes get new seeds.

**Test.** `copyStartsOnTheAddressOfANodeThatWasDrainedSince`. **Cost.** A node with new seeds joins up to 300 ms later. If the original is down, such a copy still counts as a move.
