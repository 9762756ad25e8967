package dev.spillway.dataflow.routing;

import java.nio.ByteBuffer;

/** Receives the output of a {@link Job} on the main loop. */
public interface JobListener {
  /** Receives the partial aggregate of records that no other partial of this job covers. */
  void onPartial(ByteBuffer partial);

  /** Called once, after {@link Job#close} and the last partial. */
  void onCovered();
}
