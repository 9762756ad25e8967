package dev.spillway.dataflow.table;

import dev.spillway.engine.plan.ViewDefinition;
import java.util.List;

/** The versions of joined tables that this node's resident executors can read. */
public interface LocalMirrors {
  /** Returns the mirrors of {@code view} that lack the version for {@code arrivalMillis}. */
  List<String> listMissingMirrors(ViewDefinition view, long arrivalMillis);
}
