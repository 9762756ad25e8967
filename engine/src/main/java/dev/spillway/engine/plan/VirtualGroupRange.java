package dev.spillway.engine.plan;

/** The virtual groups of {@link KeyGroups} from {@code first} to {@code end}, exclusive. */
public record VirtualGroupRange(int first, int end) {
  public VirtualGroupRange {
    if (first < 0 || end <= first) {
      throw new IllegalArgumentException("first %d must be below end %d".formatted(first, end));
    }
  }

  public boolean contains(int virtualGroup) {
    return virtualGroup >= first && virtualGroup < end;
  }

  public boolean overlaps(VirtualGroupRange other) {
    return first < other.end && other.first < end;
  }
}
