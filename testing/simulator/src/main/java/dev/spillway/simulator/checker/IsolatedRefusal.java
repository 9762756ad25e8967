package dev.spillway.simulator.checker;

import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.workload.Batch;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Checks that a refusal names the table of its batch and no other, unless a node is at fault, and
 * that a table with one key is never refused for its keys.
 */
final class IsolatedRefusal implements Checker {
  /** The causes for which no table is at fault. */
  private static final Pattern NODE_CAUSE = Pattern.compile("disk|restarted or left");

  /** Such a cause too, but only in a cluster that has zones. */
  private static final String ZONE_CAUSE = "only one zone";

  private final Schema schema;
  private boolean hasZones;

  IsolatedRefusal(Schema schema) {
    this.schema = schema;
  }

  @Override
  public void onNewState(SequencerState state) {
    hasZones |=
        state.getMembership().getMembers().stream().anyMatch(member -> !member.getZone().isEmpty());
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.status() != AppendResult.Status.REFUSED) {
      return;
    }
    List<String> words = Pattern.compile("\\W+").splitAsStream(answer.message()).toList();
    for (TableDefinition table : schema.getCatalog().tables()) {
      boolean isNamed = words.contains(table.name());
      boolean isValid =
          table.id() == batch.getTableId()
              ? isNamed || hasNodeCause(answer.message())
              : !isNamed && listViewNames(table, batch.getTableId()).noneMatch(words::contains);
      boolean hasOneKey =
          batch.getTableId() != Schema.TABLE_ID && !schema.isKeyed(batch.getTableId());
      if (!isValid || (hasOneKey && words.contains("keys"))) {
        throw new InvariantViolation(
            IsolatedRefusal.class,
            "%s of table %d was refused for a cause that is not its table's: %s",
            batch,
            batch.getTableId(),
            answer.message());
      }
    }
  }

  /** Returns the views of {@code table} that do not join it with {@code otherTableId}. */
  private Stream<String> listViewNames(TableDefinition table, int otherTableId) {
    return schema.getCatalog().views().stream()
        .filter(view -> view.tableId() == table.id())
        .filter(view -> view.listScans().stream().noneMatch(scan -> scan.tableId() == otherTableId))
        .map(ViewDefinition::name);
  }

  private boolean hasNodeCause(String message) {
    return NODE_CAUSE.matcher(message).find() || (hasZones && message.contains(ZONE_CAUSE));
  }
}
