package dev.spillway.engine.json;

import dev.spillway.engine.vector.ValueVector;
import org.jspecify.annotations.Nullable;

/** The superclass of the code that {@link ShapeCompiler} generates for a {@link RecordShape}. */
abstract class ShapeDecoder {
  static final int MISMATCH = -1;

  @Nullable ValueVector[] vectorByStep = new ValueVector[0];

  /**
   * Returns the position after the text that has the shape, or {@link #MISMATCH}. An invalid value
   * may also throw {@link SyntaxException} or {@code DataException}.
   */
  abstract int decode(byte[] bytes, int start, int row);
}
