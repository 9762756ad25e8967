package dev.spillway.sql;

import org.apache.calcite.sql.SqlNode;

/** A refused statement. The message has the form {@code line 3, column 7: reason}. */
public final class SqlException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int line;
  private final int column;
  private final String reason;

  SqlException(int line, int column, String reason) {
    super("line " + line + ", column " + column + ": " + reason);
    this.line = line;
    this.column = column;
    this.reason = reason;
  }

  SqlException(SqlNode node, String reason) {
    this(node.getParserPosition().getLineNum(), node.getParserPosition().getColumnNum(), reason);
  }

  /** Refuses a script as a whole. */
  public SqlException(String reason) {
    this(1, 1, reason);
  }

  /** Returns the line within the script, from 1. */
  public int getLine() {
    return line;
  }

  /** Returns the column within the line, from 1. */
  public int getColumn() {
    return column;
  }

  /** Returns the message without the position. */
  public String getReason() {
    return reason;
  }
}
