# A5: a restored copy corrupted its original

**Found by** the independent operator tester. A copy of five disks was started on other addresses, and the running original then served the copy's rows.

**Cause.** The copy dialed the addresses that its disks remembered, and any connection moved a peer's address.

**Fix.** A disk that starts on a new address, with new seeds of which none is a member, derives a new branch from those seeds. All nodes of the copy derive the same one
without a message. It is stored only once the copy runs, so a start with mistaken options changes nothing.

**Tests.** `copyOnOtherAddressesRunsApartFromItsOriginal` and `nodeThatKeepsItsAddressFollowsSeedsThatMoveWithTheirDisks` in `ClusterIdentityTest`.

**Cost.** See [cluster identity](cluster-identity.md).
