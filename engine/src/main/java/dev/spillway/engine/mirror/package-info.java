/**
 * A <em>mirror</em> is a host's copy of the columns of a keyed table that a join before the
 * aggregate reads, in all versions that an unfinished slice can need. One {@link
 * dev.spillway.engine.mirror.MirrorFollower} writes it, and all executors of the host read it at
 * the same time, without locks. It is never durable: a follower always starts with nothing.
 */
package dev.spillway.engine.mirror;
