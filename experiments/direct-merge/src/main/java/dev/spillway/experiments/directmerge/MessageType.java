package dev.spillway.experiments.directmerge;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.Combiner;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** The first byte of a message to a node. */
enum MessageType {
  /** Followed by one task's partial. */
  PARTIAL,
  /** Returns a task's credit to the router, in the direct design. */
  TASK_DONE,
  /** Followed by one contribution per view. */
  CONTRIBUTIONS,
  /** Followed by a view's index and one owner's top-k candidates. */
  CANDIDATES;

  WireWriter startMessage() {
    return new WireWriter().writeEnum(this);
  }

  /** Splits {@code combiner} into one {@link #CONTRIBUTIONS} message per owner. */
  static List<ByteBuffer> encodeContributions(TablePlan plan, Combiner combiner) {
    List<WireWriter> writers =
        Stream.generate(CONTRIBUTIONS::startMessage).limit(Window.NODE_COUNT).toList();
    for (ViewDefinition view : plan.views()) {
      ByteBuffer[] contributions =
          combiner.split(view.id(), KeyGroups.onePerPartition(Window.NODE_COUNT));
      for (int owner = 0; owner < Window.NODE_COUNT; owner++) {
        writers.get(owner).writeBytes(contributions[owner]);
      }
    }
    return writers.stream().map(WireWriter::toBuffer).toList();
  }
}
