package dev.spillway.experiments.directmerge;

/** Where partials are combined before they reach the owners. */
enum Design {
  /** Workers return each partial to their node, which sends one contribution per owner. */
  TWO_LEVEL,
  /** Each worker combines its own partials, and sends one contribution per owner. */
  DIRECT
}
