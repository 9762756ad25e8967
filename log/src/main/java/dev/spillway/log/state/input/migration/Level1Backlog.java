package dev.spillway.log.state.input.migration;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/** What holds a table's watermark back in entries of feature level 1. */
public record Level1Backlog(Level1SourceBacklog sources, Level1ProducerBacklog producers) {
  public Level1Backlog() {
    this(new Level1SourceBacklog(), new Level1ProducerBacklog());
  }

  public static Level1Backlog readFrom(WireReader reader) {
    Level1Backlog backlog = new Level1Backlog();
    backlog.sources.restore(reader);
    backlog.producers.restore(reader);
    return backlog;
  }

  public void writeTo(WireWriter writer) {
    sources.writeTo(writer);
    producers.writeTo(writer);
  }
}
