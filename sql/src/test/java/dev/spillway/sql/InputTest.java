package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.TablePlan;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that differ from their table's declaration, and collections. */
class InputTest {
  @Test
  void wrongTypeIsDeadLetterOnlyWhereTheValueIsNeeded() {
    TablePlan plan =
        Fixtures.planViews(
            "SELECT tag, SUM(i) AS x FROM $windows $group, tag",
            "SELECT tag, COUNT(*) AS x FROM $windows $group, tag",
            "SELECT SUM(i) FILTER (WHERE tag = 'a') AS x FROM $windows $group",
            "SELECT COUNT(device.os) AS x FROM $windows $group");
    LocalPipeline pipeline =
        createPipeline(plan, "{'tag':'a','i':1,'device':[]}", "{'tag':'b','i':12.5}");
    assertResult(pipeline.finishView(0), 1, "{'tag':'a','x':1}");
    assertResult(pipeline.finishView(1), 0, "{'tag':'a','x':1}", "{'tag':'b','x':1}");
    assertResult(pipeline.finishView(2), 0, "{'x':1}");
    assertResult(pipeline.finishView(3), 1, "{'x':0}");
    assertThat(pipeline.finishDeadLetters().rows())
        .satisfiesExactlyInAnyOrder(
            row ->
                assertThat(row)
                    .contains("\"view\":\"v0\"", "column i: expected INT, found the fraction 12.5"),
            row ->
                assertThat(row)
                    .contains("\"view\":\"v3\"", "column device: expected ROW, found an array"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void viewHasTheSameResultAloneAndWithOthersOnDamagedRecords(long seed) {
    Random random = new Random(seed);
    List<String> replacements = List.of(":\"x\",\"z\":", ":[],\"z\":", ":{\"k\":0.5},\"z\":", "");
    List<byte[]> records =
        LocalPipeline.encode(
            new RandomEvents(random, 1000)
                .getRecords().stream()
                    .map(
                        record ->
                            Pattern.compile(":")
                                .matcher(record)
                                .replaceAll(
                                    _ ->
                                        random.nextInt(40) == 0
                                            ? replacements.get(random.nextInt(4))
                                            : ":"))
                    .toList());
    String[] queries =
        Stream.generate(() -> RandomQuery.generate(random).spillway())
            .limit(20)
            .toArray(String[]::new);
    LocalPipeline together = new LocalPipeline(Fixtures.planViews(queries), records, seed);
    for (int index = 0; index < queries.length; index++) {
      LocalPipeline.Result expected =
          new LocalPipeline(Fixtures.planViews(queries[index]), records, 0).finishView(0);
      LocalPipeline.Result actual = together.finishView(index);
      assertThat(actual.rows().stream().sorted())
          .as(queries[index])
          .isEqualTo(expected.rows().stream().sorted().toList());
      assertThat(actual.deadLetterCount()).isPositive().isEqualTo(expected.deadLetterCount());
    }
  }

  @Test
  void exactMemberNameWinsInAnyOrder() {
    assertResult(
        runQuery(
            "SELECT SUM(i) AS x FROM $windows $group",
            "{'I':100,'i':1}",
            "{'i':2,'I':100}",
            "{'I':4}"),
        0,
        "{'x':7}");
  }

  @Test
  void envelopeThatSharesAColumnIsADeadLetter() {
    assertResult(
        runQuery(
            "SELECT SUM(i) AS x, COUNT(*) AS n FROM $windows $group",
            "{'k':1,'schema':{},'payload':{'i':100}}",
            "{'k':1,'op':'c','after':{'i':100}}",
            "{'schema':{},'payload':{'op':'r','after':{'i':3}}}",
            "{'other':{'name':1}}"),
        2,
        "{'x':3,'n':2}");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 511, 512, 2000})
  void recordWithAFailingElementCountsNoElement(int validCount) {
    String prefix = "{'sizes':[" + "1,".repeat(validCount);
    assertResult(
        runQuery(
            "SELECT size, COUNT(*) AS n FROM $windows, UNNEST(sizes) AS size $group, size",
            "{'sizes':[1]}",
            prefix + "2,'x']}",
            prefix + "3]}",
            "{'sizes':{}}"),
        2,
        "{'size':1,'n':" + (validCount + 1) + "}",
        "{'size':3,'n':1}");
  }

  @Test
  void lastDuplicateKeyOfAMapWins() {
    String record = "{'labels':{'a':'1','b':'2','\\u0061':'3','A':'4','a':'5'}}";
    assertResult(
        runQuery(
            "SELECT name, label, COUNT(*) AS n FROM $windows, UNNEST(labels) AS u (name, label) $group, name, label",
            record),
        0,
        "{'name':'b','label':'2','n':1}",
        "{'name':'A','label':'4','n':1}",
        "{'name':'a','label':'5','n':1}");
    assertResult(
        runQuery("SELECT MAX(CARDINALITY(labels)) AS x FROM $windows $group", record),
        0,
        "{'x':3}");
  }

  @Test
  void conditionOnTheRecordGuardsItsCollection() {
    assertResult(
        runQuery(
            "SELECT SUM(quantity) AS x FROM $windows, UNNEST(items) WHERE flag AND quantity > 1 $group",
            "{'flag':false,'items':'none'}",
            "{'flag':true,'items':[{'quantity':1},{'Quantity':'2'},null]}"),
        0,
        "{'x':2}");
  }

  @Test
  void columnHasPriorityOverAnAliasWhereItIsValid() {
    assertResult(
        runQuery(
            "SELECT k + 10 AS k, SUM(i) AS i FROM $windows $group, k HAVING i > 4 AND k < 3 AND MAX(i) < 4",
            "{'k':1,'i':2}",
            "{'k':1,'i':3}",
            "{'k':2,'i':3}"),
        0,
        "{'k':11,'i':5}");
  }

  /** Single quotes in {@code records} stand for double quotes. */
  private static LocalPipeline createPipeline(TablePlan plan, String... records) {
    return new LocalPipeline(
        plan,
        LocalPipeline.encode(Stream.of(records).map(text -> text.replace('\'', '"')).toList()),
        1);
  }

  private static LocalPipeline.Result runQuery(String query, String... records) {
    return createPipeline(Fixtures.planViews(query), records).finishView(0);
  }

  private static void assertResult(
      LocalPipeline.Result result, int deadLetterCount, String... expectedRows) {
    assertThat(result.rows().stream().map(row -> row.replace('"', '\'')))
        .containsExactlyInAnyOrder(expectedRows);
    assertThat(result.deadLetterCount()).isEqualTo(deadLetterCount);
  }
}
