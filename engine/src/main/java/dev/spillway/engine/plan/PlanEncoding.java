package dev.spillway.engine.plan;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import java.util.function.Function;

/** The version of the binary plan format, which catalogs and table plans share. */
public final class PlanEncoding {
  public static final int VERSION = Format.PLAN.getVersion();

  private PlanEncoding() {}

  /** Reads the version, which {@code decoder} gets from {@link WireReader#getVersion}. */
  public static <T> T readVersioned(WireReader reader, Function<WireReader, T> decoder) {
    return reader.readWithVersion(Format.PLAN.readVersion(reader), decoder);
  }
}
