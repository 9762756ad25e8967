package dev.spillway.log.migration;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.CatalogChange;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.SequencerEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** Up to entry version 4, each catalog update holds the whole catalog. */
public final class Version4Entries {
  private static final int MIN_SHRUNK_BYTES = 32 << 10;

  private Version4Entries() {}

  public static boolean mayShrink(ByteBuffer entry) {
    return entry.remaining() > MIN_SHRUNK_BYTES && SequencerEntry.decode(entry).version() <= 4;
  }

  /** Returns an entry with the same effect on {@code state}, without the unchanged definitions. */
  public static ByteBuffer shrinkEntry(ByteBuffer encoded, SequencerState state) {
    SequencerEntry entry = SequencerEntry.decode(encoded);
    List<Proposal> proposals =
        entry.proposals().stream()
            .map(proposal -> shrinkProposal(proposal, entry.version(), state))
            .toList();
    return new SequencerEntry(entry.version(), entry.timeMillis(), proposals).encode();
  }

  private static Proposal shrinkProposal(Proposal proposal, int version, SequencerState state) {
    // An update of an older version is rejected whatever it holds.
    if (proposal.decodeCommand(version) instanceof Command.UpdateCatalog update
        && update.expectedVersion() <= state.getCatalogVersion()) {
      Catalog base = state.getCatalog();
      CatalogChange change = CatalogChange.between(base, update.change().applyTo(base));
      return Proposal.create(
          proposal.id(), new Command.UpdateCatalog(update.expectedVersion(), change, Map.of()));
    }
    return proposal;
  }
}
