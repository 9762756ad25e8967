package dev.spillway.sql.parser;

import dev.spillway.engine.vector.Decimals;
import dev.spillway.sql.diagnostic.ScriptErrors;
import dev.spillway.sql.diagnostic.SizeLimit;
import dev.spillway.sql.diagnostic.SqlException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.config.Lex;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.parser.SqlAbstractParserImpl;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlConformanceEnum;
import org.apache.flink.sql.parser.ddl.view.SqlCreateView;
import org.apache.flink.sql.parser.impl.FlinkSqlParserImpl;
import org.apache.flink.sql.parser.impl.FlinkSqlParserImplConstants;
import org.apache.flink.sql.parser.impl.Token;
import org.apache.flink.sql.parser.impl.TokenMgrError;

/** Parses a script with Flink's Calcite grammar into statements and their source text. */
public final class ScriptParser {
  static final int MAX_SCRIPT_LENGTH = 1 << 20;

  /** Allows the deepest expression inside the deepest subquery. */
  static final int MAX_PARENTHESIS_DEPTH = SizeLimit.MAX_DEPTH + 64;

  /** The parser's time is quadratic in the operators of one expression. */
  static final int MAX_STATEMENT_TOKENS = 20_000;

  private static final Set<String> CREATE_KEYWORDS =
      Set.of(
          "CREATE OR REPLACE TEMPORARY SYSTEM MATERIALIZED TABLE VIEW FUNCTION IF NOT EXISTS"
              .split(" "));

  private static final Set<String> VIEW_PREFIX_KEYWORDS =
      Set.of("CREATE", "OR", "REPLACE", "TEMPORARY", "DROP");

  private static final SqlParser.Config CONFIG =
      SqlParser.config()
          .withParserFactory(FlinkSqlParserImpl.FACTORY)
          .withLex(Lex.JAVA)
          .withIdentifierMaxLength(256)
          .withConformance(SqlConformanceEnum.LENIENT);

  /**
   * One parsed statement of a script.
   *
   * @param text runs from the first token to the last, without the semicolon
   * @param isReplacement whether it starts with CREATE OR REPLACE, which only some nodes record
   * @param isMaterialized whether it names a MATERIALIZED VIEW, which the grammar does not have
   */
  public record Statement(
      SqlNode node, String text, boolean isReplacement, boolean isMaterialized) {}

  /** The tokens of one statement, and the offsets of its text between the adjacent semicolons. */
  private record Span(List<Token> tokens, int startOffset, int endOffset) {}

  private final String script;
  private final List<Integer> lineOffsets = new ArrayList<>(List.of(0));
  private final List<Token> tokens = new ArrayList<>();
  private final List<Statement> statements = new ArrayList<>();
  private final ScriptErrors errors;

  private final List<Span> spans = new ArrayList<>();

  private ScriptParser(String source, ScriptErrors errors) {
    this.errors = errors;
    script = source.replaceFirst("^\uFEFF", "").replaceAll("\r\n?", "\n");
    for (int end = script.indexOf('\n'); end >= 0; end = script.indexOf('\n', end + 1)) {
      lineOffsets.add(end + 1);
    }
  }

  public static List<Statement> parse(String script) {
    ScriptErrors errors = new ScriptErrors();
    List<Statement> statements = parse(script, errors);
    errors.throwIfAny();
    return statements;
  }

  /** Returns the valid statements, and adds the syntax errors of the others to {@code errors}. */
  public static List<Statement> parse(String script, ScriptErrors errors) {
    if (script.length() > MAX_SCRIPT_LENGTH) {
      throw new SqlException(
          1,
          1,
          "the script has %d characters; the limit is %d"
              .formatted(script.length(), MAX_SCRIPT_LENGTH));
    }
    return new ScriptParser(script, errors).parseStatements();
  }

  /** Parses the stored statement of a view or a named query. */
  public static SqlCreateView parseView(String sql) {
    return (SqlCreateView) parse(sql).getFirst().node();
  }

  private List<Statement> parseStatements() {
    splitStatements(readTokens());
    parseRange(getParserInput(), 0, spans.size());
    return statements;
  }

  /** The parser ends at its first error, so it runs again before and after that statement. */
  private void parseRange(String input, int startIndex, int endIndex) {
    if (startIndex == endIndex || errors.isFull()) {
      return;
    }
    try {
      SqlNodeList nodes =
          SqlParser.create(selectRange(input, startIndex, endIndex), CONFIG).parseStmtList();
      for (int index = 0; index < nodes.size(); index++) {
        statements.add(createStatement(nodes.get(index), spans.get(startIndex + index).tokens));
      }
    } catch (SqlParseException e) {
      SqlException error = describeSyntaxError(e);
      if (e.getPos() == null) {
        throw error;
      }
      int failedIndex = endIndex - 1;
      int errorOffset = getOffset(error.getLine(), error.getColumn());
      while (failedIndex > startIndex && spans.get(failedIndex).startOffset > errorOffset) {
        failedIndex--;
      }
      errors.add(error);
      findCreatedName(spans.get(failedIndex).tokens).ifPresent(errors::addFailedName);
      parseRange(input, startIndex, failedIndex);
      parseRange(input, failedIndex + 1, endIndex);
    }
  }

  /** Returns the text of some statements, after white space that keeps their positions. */
  private String selectRange(String input, int startIndex, int endIndex) {
    int startOffset = spans.get(startIndex).startOffset;
    char[] text = input.substring(0, spans.get(endIndex - 1).endOffset).toCharArray();
    for (int offset = 0; offset < startOffset; offset++) {
      text[offset] = text[offset] == '\n' ? '\n' : ' ';
    }
    return new String(text);
  }

  private Statement createStatement(SqlNode node, List<Token> statementTokens) {
    return new Statement(
        node,
        script.substring(
            getStartOffset(statementTokens.getFirst()), getEndOffset(statementTokens.getLast())),
        statementTokens.size() > 1 && statementTokens.get(1).kind == FlinkSqlParserImplConstants.OR,
        findMaterializedKeyword(statementTokens).isPresent());
  }

  /** Returns the MATERIALIZED that precedes the VIEW of a CREATE or DROP. */
  private static Optional<Token> findMaterializedKeyword(List<Token> statementTokens) {
    List<Token> words =
        statementTokens.stream()
            .dropWhile(token -> VIEW_PREFIX_KEYWORDS.contains(token.image.toUpperCase(Locale.ROOT)))
            .limit(2)
            .toList();
    return words.size() == 2
            && words.getFirst().kind == FlinkSqlParserImplConstants.MATERIALIZED
            && words.getLast().kind == FlinkSqlParserImplConstants.VIEW
        ? Optional.of(words.getFirst())
        : Optional.empty();
  }

  /** Returns the name after CREATE and its keywords. */
  private static Optional<String> findCreatedName(List<Token> statementTokens) {
    return statementTokens.stream()
        .map(token -> token.image)
        .dropWhile(word -> CREATE_KEYWORDS.contains(word.toUpperCase(Locale.ROOT)))
        .findFirst()
        .map(name -> name.replace("`", ""));
  }

  /** Returns false at a lexical error, which the parser then reports with its position. */
  private boolean readTokens() {
    FlinkSqlParserImpl lexer =
        new FlinkSqlParserImpl(new StringReader(replaceNoBreakSpaces(script)));
    lexer.setTabSize(1);
    lexer.switchTo(SqlAbstractParserImpl.LexicalState.BTID);
    int depth = 0;
    int pathLength = 0;
    try {
      for (Token token = lexer.getNextToken();
          token.kind != FlinkSqlParserImplConstants.EOF;
          token = lexer.getNextToken()) {
        tokens.add(token);
        checkLiteral(token);
        if (token.kind == FlinkSqlParserImplConstants.DOT) {
          boolean continuesPath =
              tokens.size() > 2 && tokens.get(tokens.size() - 3).kind == token.kind;
          pathLength = continuesPath ? pathLength + 1 : 1;
          checkPathLength(token, pathLength);
        }
        if (token.kind == FlinkSqlParserImplConstants.RPAREN) {
          depth--;
        } else if (token.kind == FlinkSqlParserImplConstants.LPAREN
            && ++depth > MAX_PARENTHESIS_DEPTH) {
          throw createError(
              token, "parentheses are nested more than " + MAX_PARENTHESIS_DEPTH + " deep");
        }
      }
      return true;
    } catch (TokenMgrError e) {
      return false;
    }
  }

  /** The parser's time is quadratic in the field names of one path. */
  private static void checkPathLength(Token dot, int pathLength) {
    if (pathLength > SizeLimit.MAX_DEPTH) {
      throw createError(dot, "the field is nested more than " + SizeLimit.MAX_DEPTH + " deep");
    }
  }

  /** The parser converts numbers and binary strings in quadratic time. */
  private static void checkLiteral(Token token) {
    if (token.kind == FlinkSqlParserImplConstants.BINARY_STRING_LITERAL) {
      throw createError(token, "binary strings are not supported");
    }
    char first = token.image.charAt(0);
    if ((first == '.' || Character.isDigit(first))
        && token.image.length() > Decimals.MAX_TEXT_LENGTH) {
      throw createError(
          token, "the number is longer than " + Decimals.MAX_TEXT_LENGTH + " characters");
    }
  }

  /** Unless {@code isLexed}, the last statement has text after its tokens, if it has any. */
  private void splitStatements(boolean isLexed) {
    int firstIndex = 0;
    int startOffset = 0;
    for (int index = 0; index <= tokens.size(); index++) {
      boolean isLast = index == tokens.size();
      if (!isLast && tokens.get(index).kind != FlinkSqlParserImplConstants.SEMICOLON) {
        continue;
      }
      if (index - firstIndex > MAX_STATEMENT_TOKENS) {
        Token first = tokens.get(firstIndex);
        throw createError(
            first,
            "the statement has %d tokens; the limit is %d"
                .formatted(index - firstIndex, MAX_STATEMENT_TOKENS));
      }
      int endOffset = isLast ? script.length() : getEndOffset(tokens.get(index));
      if (index > firstIndex || (isLast && !isLexed)) {
        spans.add(new Span(tokens.subList(firstIndex, index), startOffset, endOffset));
      }
      firstIndex = index + 1;
      startOffset = endOffset;
    }
  }

  /** Text pasted from a web page has no-break spaces. They are data only inside quotes. */
  private String getParserInput() {
    char[] input = replaceNoBreakSpaces(script).toCharArray();
    boolean followsAdd = false;
    for (Token token : tokens) {
      // Flink's grammar has ALTER TABLE ... ADD without the standard's optional COLUMN.
      if (followsAdd && token.kind == FlinkSqlParserImplConstants.COLUMN) {
        Arrays.fill(input, getStartOffset(token), getEndOffset(token), ' ');
      } else {
        script.getChars(getStartOffset(token), getEndOffset(token), input, getStartOffset(token));
      }
      followsAdd = token.kind == FlinkSqlParserImplConstants.ADD;
    }
    removeTimeZoneSuffixes(input);
    for (Span span : spans) {
      findMaterializedKeyword(span.tokens)
          .ifPresent(token -> Arrays.fill(input, getStartOffset(token), getEndOffset(token), ' '));
    }
    for (int index = 0; index + 1 < tokens.size(); index++) {
      if (tokens.get(index).kind == FlinkSqlParserImplConstants.POSITION
          && tokens.get(index + 1).kind == FlinkSqlParserImplConstants.LPAREN) {
        rewritePosition(input, index);
      }
      // The grammar takes a subquery as the table of a window function only without TABLE.
      if (hasWords(index, "TABLE", "(", "SELECT") || hasWords(index, "TABLE", "(", "WITH")) {
        Arrays.fill(input, getStartOffset(tokens.get(index)), getEndOffset(tokens.get(index)), ' ');
      }
    }
    return new String(input);
  }

  /**
   * The grammar has no operator or subscript before the IN of POSITION, so a call with more than
   * one token there becomes LOCATE(search, text).
   */
  private void rewritePosition(char[] input, int nameIndex) {
    int depth = 1;
    for (int index = nameIndex + 2; index < tokens.size() && depth > 0; index++) {
      Token token = tokens.get(index);
      switch (token.kind) {
        case FlinkSqlParserImplConstants.LPAREN,
            FlinkSqlParserImplConstants.LBRACKET,
            FlinkSqlParserImplConstants.CASE ->
            depth++;
        case FlinkSqlParserImplConstants.RPAREN,
            FlinkSqlParserImplConstants.RBRACKET,
            FlinkSqlParserImplConstants.END ->
            depth--;
        case FlinkSqlParserImplConstants.SEMICOLON -> depth = 0;
        default -> {}
      }
      if (depth == 1 && token.kind == FlinkSqlParserImplConstants.IN && index > nameIndex + 3) {
        "LOCATE  ".getChars(0, "POSITION".length(), input, getStartOffset(tokens.get(nameIndex)));
        ", ".getChars(0, token.image.length(), input, getStartOffset(token));
        return;
      }
    }
  }

  /** The grammar lacks TIMESTAMP WITH TIME ZONE, which reads the same values as TIMESTAMP. */
  private void removeTimeZoneSuffixes(char[] input) {
    for (int index = 0; index + 2 < tokens.size(); index++) {
      if (tokens.get(index).kind == FlinkSqlParserImplConstants.WITH
          && tokens.get(index + 1).kind == FlinkSqlParserImplConstants.TIME
          && tokens.get(index + 2).kind == FlinkSqlParserImplConstants.ZONE) {
        for (Token token : tokens.subList(index, index + 3)) {
          Arrays.fill(input, getStartOffset(token), getEndOffset(token), ' ');
        }
      }
    }
  }

  private static String replaceNoBreakSpaces(String text) {
    return text.replace('\u00A0', ' ');
  }

  private int getStartOffset(Token token) {
    return getOffset(token.beginLine, token.beginColumn);
  }

  private int getOffset(int line, int column) {
    return lineOffsets.get(Math.min(line, lineOffsets.size()) - 1) + column - 1;
  }

  private int getEndOffset(Token token) {
    return lineOffsets.get(token.endLine - 1) + token.endColumn;
  }

  private SqlException describeSyntaxError(SqlParseException error) {
    SqlParserPos position = error.getPos();
    if (position == null) {
      boolean isTooDeep = error.getCause() instanceof StackOverflowError;
      return new SqlException(
          1,
          1,
          isTooDeep ? "an expression is nested too deeply" : "syntax error: " + error.getCause());
    }
    int line = Math.max(1, position.getLineNum());
    int column = Math.max(1, position.getColumnNum());
    String summary =
        String.valueOf(error.getMessage())
            .lines()
            .findFirst()
            .orElse("")
            .replaceFirst(" at line \\d+, column \\d+\\.", "");
    if (summary.startsWith("Lexical error") || summary.contains("\"<EOF>\"")) {
      return new SqlException(
          line,
          column,
          "syntax error: the script ends inside a statement, comment or quoted name, or has an"
              + " invalid character here");
    }
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.beginLine == line && token.beginColumn == column) {
        // With two tokens of lookahead, the parser reports the token before the offending one.
        boolean isLookahead =
            summary.startsWith("Encountered \"" + token.image + " ") && index + 1 < tokens.size();
        return describeUnexpectedToken(isLookahead ? index + 1 : index, summary);
      }
    }
    return new SqlException(line, column, "syntax error: " + summary);
  }

  private SqlException describeUnexpectedToken(int index, String summary) {
    Token token = tokens.get(index);
    for (int start = Math.max(0, index - 1); start <= index; start++) {

      if (hasWords(start, "AT", "TIME", "ZONE")) {
        return createError(
            tokens.get(start),
            "AT TIME ZONE is not supported, since all times are in UTC; for the local time as text, write CONVERT_TZ(CAST(t AS STRING), 'UTC', 'Asia/Tokyo')");
      }
    }
    if (hasWords(index, "FOR", "SYSTEM_TIME")) {
      return createError(
          token,
          "syntax error: FOR SYSTEM_TIME must directly follow the name of a keyed table; write the alias after the time, as in JOIN products FOR SYSTEM_TIME AS OF e.arrival_time AS p");
    }
    String reason = summary.startsWith("Encountered") ? "unexpected " + token.image : summary;
    return createError(token, "syntax error: " + reason + getHint(token.image));
  }

  private static SqlException createError(Token token, String reason) {
    return new SqlException(token.beginLine, token.beginColumn, reason);
  }

  private boolean hasWords(int startIndex, String... words) {
    return startIndex + words.length <= tokens.size()
        && IntStream.range(0, words.length)
            .allMatch(index -> tokens.get(startIndex + index).image.equalsIgnoreCase(words[index]));
  }

  private static String getHint(String image) {
    String word = image.toUpperCase(Locale.ROOT);
    if (word.startsWith("\"")) {
      return "; quote names with backticks and strings with single quotes";
    }
    if (word.equals("'")) {
      return "; the string has no closing quote";
    }
    if (word.startsWith("MILLISECOND")) {
      return "; write milliseconds as a fraction, as in INTERVAL '0.1' SECOND";
    }
    if (word.equals("CREATE") || word.equals("ALTER") || word.equals("DROP")) {
      return "; end the previous statement with a semicolon";
    }
    if (SqlParser.create("", CONFIG).getMetadata().isReservedWord(word)) {
      return "; " + word + " is a reserved word: to use it as a name, write `" + image + "`";
    }
    return "";
  }
}
