package dev.spillway.sql.diagnostic;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** A refused script. The message has a line {@code line 3, column 7: reason} for each error. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int line;
  private final int column;
  private final String reason;

  private final @Nullable String unknownName;

  /** Empty if this is a single error. */
  private final transient List<SqlException> errors;

  public SqlException(int line, int column, String reason) {
    this(line, column, reason, null);
  }

  private SqlException(int line, int column, String reason, @Nullable String unknownName) {
    super("line " + line + ", column " + column + ": " + reason);
    this.line = line;
    this.column = column;
    this.reason = reason;
    this.unknownName = unknownName;
    errors = List.of();
  }

  private SqlException(List<SqlException> errors) {
    super(errors.stream().map(SqlException::getMessage).collect(Collectors.joining("\n")));
    line = errors.getFirst().line;
    column = errors.getFirst().column;
    reason = errors.stream().map(SqlException::getReason).collect(Collectors.joining("\n"));
    unknownName = null;
    this.errors = errors;
  }

  public SqlException(SqlNode node, String reason) {
    this(node.getParserPosition().getLineNum(), node.getParserPosition().getColumnNum(), reason);
  }

  /** Refuses a script as a whole. */
  public SqlException(String reason) {
    this(1, 1, reason);
  }

  /** {@code errors} are single errors, at least one. The result has the position of the first. */
  public static SqlException combine(List<SqlException> errors) {
    return errors.size() == 1 ? errors.getFirst() : new SqlException(List.copyOf(errors));
  }

  /** Returns this error, with the name of the missing table, column or function that causes it. */
  public SqlException withUnknownName(String name) {
    return new SqlException(line, column, reason, name);
  }

  Optional<String> findUnknownName() {
    return Optional.ofNullable(unknownName);
  }

  /** Returns each single error. */
  public List<SqlException> getErrors() {
    return errors.isEmpty() ? List.of(this) : errors;
  }

  /** Returns the line within the script, from 1. */
  public int getLine() {
    return line;
  }

  /** Returns the column within the line, from 1. */
  public int getColumn() {
    return column;
  }

  /** Returns the message without the positions. */
  public String getReason() {
    return reason;
  }
}
