package dev.spillway.engine.regex.migration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.Expression.Literal;
import dev.spillway.engine.plan.PatternSize;
import dev.spillway.engine.plan.PlanEncoding;
import dev.spillway.engine.plan.ScalarFunction;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Re2PatternsTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      textBlock =
          """
          (?i)^(a|b)+?\\.\\d{1,3}.$ --> (?i)^(a|b)+?\\.\\d{1,3}.$
          [\\W&&[^ ]] --> [\\W&&[^ ]]
          (?s)^a.\\$.*$ --> (?s)^a.\\$.*\\z
          (?is)^a.*$ --> (?ius)^a.*\\z
          (?i)é --> (?iu)é
          (?P<user_id>a)(?<n2>b) --> (?P<user_id>a)(?<n2>b)
          [[:alpha:][:^digit:][:word:]] --> [\\p{Alpha}\\P{Digit}\\w]
          \\pL\\p{Lu}\\p{Greek}[\\p{^Yi}]\\P{Any} --> \\pL\\p{Lu}\\p{IsGreek}[\\P{IsYi}]\\P{all}
          \\[([^][]+)] --> \\[([^]\\[]+)]
          {"a":1}x{,2}\\{y{2} --> \\{"a":1}x\\{,2}\\{y{2}
          \\0\\101\\Q{\\1\\E --> \\x{0}\\x{41}\\Q{\\1\\E
          a*((?U)b+[*]c*?)d? --> a*((?)b+?[*]c*)d?
          """)
  void storedPatternTakesJavaSyntax(String stored, String expected) {
    assertThat(readStored(createCall(stored), 3)).isEqualTo(createCall(expected));
  }

  @Test
  void currentPatternIsNotConverted() {
    Expression call = createCall("(?s)^(?U)a*$");

    assertThat(readStored(call, PlanEncoding.VERSION)).isEqualTo(call);
  }

  @Test
  void planOpensWithoutAPatternThatHasNoConversion() {
    Expression converted = readStored(createCall("(".repeat(300) + ")".repeat(300)), 3);

    assertThat(converted.containsMatch(node -> PatternSize.findRegex(node) != null)).isFalse();
    assertThat(converted.type()).isEqualTo(DataType.BOOLEAN);
  }

  private static Expression createCall(String pattern) {
    List<Expression> arguments =
        Stream.of("text", pattern)
            .<Expression>map(text -> new Literal(DataType.STRING, text))
            .toList();
    return new Expression.Call(DataType.BOOLEAN, ScalarFunction.REGEXP, arguments);
  }

  private static Expression readStored(Expression expression, int planVersion) {
    WireWriter writer = new WireWriter();
    expression.writeTo(writer.writeByte(planVersion));
    return PlanEncoding.readVersioned(new WireReader(writer.toBuffer()), Expression::readFrom);
  }
}
