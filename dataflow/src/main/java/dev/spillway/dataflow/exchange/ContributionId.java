package dev.spillway.dataflow.exchange;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** Names a contribution, whichever node computes it. */
public record ContributionId(MergeTarget target, Source source) {
  static ContributionId readFrom(WireReader reader) {
    return new ContributionId(MergeTarget.readFrom(reader), Source.readFrom(reader));
  }

  void writeTo(WireWriter writer) {
    target.writeTo(writer);
    source.writeTo(writer);
  }
}
