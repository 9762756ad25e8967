package dev.spillway.engine.plan;

/** The version of the binary plan format, which catalogs and table plans share. */
final class PlanEncoding {
  static final int VERSION = 1;

  private PlanEncoding() {}
}
