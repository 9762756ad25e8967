package dev.spillway.log.config;

/** What a node does if its disk lists no other member. That disk may predate a growth. */
public enum SoleNodePolicy {
  /** Acts as {@link #WAIT_FOR_PEER} if it has a new seed. Otherwise resumes, and admits no node. */
  FOLLOW_SEEDS,

  /** Resumes only once another node answers, and admits nodes. */
  WAIT_FOR_PEER,

  /** Resumes alone, and admits nodes. Whoever starts it knows that no other member exists. */
  RESUME_ALONE,

  /** Neither resumes alone nor admits a node, because {@code DIR.members} lists other members. */
  OUTDATED
}
