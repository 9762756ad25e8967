package dev.spillway.sql.query;

import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/**
 * One item of a SELECT list in a view's own text.
 *
 * @param isDistinct whether the list is that of a SELECT DISTINCT
 * @param columnNames the names of the columns that {@code node} yields
 */
public record SelectItem(SqlNode node, boolean isDistinct, List<String> columnNames) {
  public Optional<SqlIdentifier> findStar() {
    return node instanceof SqlIdentifier star && star.isStar()
        ? Optional.of(star)
        : Optional.empty();
  }

  /** Returns the name that the text gives its column, or the star without its expansion. */
  public String getStatedName() {
    return findStar().map(SqlIdentifier::toString).orElseGet(columnNames::getFirst);
  }
}
