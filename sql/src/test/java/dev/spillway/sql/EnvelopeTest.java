package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.engine.plan.Catalog;
import dev.spillway.engine.plan.EarlierColumns;
import dev.spillway.engine.plan.TablePlan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A wrapped event is read correctly or is a dead letter. Single quotes stand for double quotes. */
class EnvelopeTest {
  private static final String COLUMNS =
      "id STRING, product BIGINT, quantity INT, region STRING, ts_ms BIGINT";
  private static final String DECIMAL_SCHEMA =
      "'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'}";

  @ParameterizedTest
  @CsvSource(
      delimiterString = "-->",
      quoteCharacter = '~',
      textBlock =
          """
      {'batch':[{'product':8},{'product':9}]} --> declare batch as an ARRAY
      {'kind':'a','x':{'object':{'Product':8}}} --> its member x has object.Product
      {'id':'e','region':'eu','data':{'object':{'product':8}}} --> its member data has object.product
      {'id':'e','Records':[{'product':8}]} --> declare Records as an ARRAY
      {'id':'e','specversion':'1.0','data_base64':'eyJwcm9kdWN0Ijo4fQ=='} --> base64
      {'id':'e','region':'eu','detail-type':'a','detail':{'product':8}} --> declare detail as a ROW
      {'id':'e','TopicArn':'a','Message':'{\\'product\\':8}'} --> JSON_VALUE
      {'id':'e','receiptHandle':'a','body':'{\\'product\\':8}'} --> JSON_VALUE
      {'id':'e','payload':{'product':8}} --> declare payload as a ROW
      {'id':'e','type':'track','event':'Ordered','properties':{'product':8}} --> declare properties as a ROW
      {'id':'e','type':'identify','messageId':'m','traits':{'region':'eu'}} --> declare traits as a ROW
      {'id':'e','writeKey':'w','batch':[{'properties':{'product':8}}]} --> declare batch as an ARRAY
      {'id':'e','event_type':'a','event_properties':{'product':8}} --> declare event_properties as a ROW
      {'id':'e','subscription':'s','message':{'data':'eyJwcm9kdWN0Ijo4fQ=='}} --> its member message has data.product
      {'id':'e','operationType':'insert','fullDocument':{'product':8}} --> declare fullDocument as a ROW
      {'specversion':'1.0','id':'e','region':'eu','data':{'product':8}} --> declare data as a ROW
      {'id':'e','schema':{},'payload':{'product':8}} --> declare payload as a ROW
      {'Message':'{\\'product\\':8}'} --> JSON_VALUE
      {'data':'eyJwcm9kdWN0Ijo4fQ=='} --> base64
      {'source':{'db':'shop'},'op':'t','ts_ms':1,'region':'eu'} --> Debezium event has op
      {'before':{'product':8},'op':'d'} --> Debezium event has op
      {'before':null,'after':null,'source':{'connector':'mysql'},'op':'d','region':'eu'} --> Debezium event has op
      {'after':'{}','updateDescription':null,'op':'c'} --> JSON_VALUE
      """)
  void wrapperIsADeadLetterWithARemedy(String record, String expectedReason) {
    LocalPipeline pipeline = runView(COLUMNS, "COUNT(*)", record);
    assertThat(pipeline.finishView(0).rows()).isEmpty();
    assertThat(pipeline.finishDeadLetters().rows())
        .singleElement()
        .asString()
        .contains(expectedReason);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{'other':1}",
        "{'other':{'name':[{}]}}",
        "{'product':8}",
        "{'product':8,'user':{'id':5}}",
        "{'product':8,'recommended':[{'product':7,'quantity':50}]}",
        "{'product':8,'context':{'id':'s','region':'eu','ts_ms':1}}",
        "{'product':8,'properties':{'id':'s','region':'eu'}}",
        "{'product':8,'detail':{'region':'eu'},'body':'{\\'id\\':1,\\'region\\':2}'}",
        "{'product':8,'events':[{'id':1,'quantity':2}],'after':{'region':'eu'}}",
        "{'product':8,'context':{'data':{'id':'s','region':'eu'}}}",
        "{'product':8,'op':'m','source':{'page':1}}",
        "{'product':8,'event':'a','properties':{'product':7},'context':{'region':'eu'}}",
        "{'product':8,'quantity':null,'data':{'product':7,'quantity':1}}",
        "{'product':8,'op':'u','before':3,'after':5}",
        "{'product':8,'op':'d','source':{'page':1}}",
        "{'token':'eyJhbGciOiJub25lIn0.eyJpZCI6MX0.','note':'{id}'}"
      })
  void sparseEventCounts(String record) {
    assertThat(runView(COLUMNS, "COUNT(*)", record).finishView(0).rows())
        .containsExactly("{\"x\":1}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      x INT | ts_ms + product | {'after':{'product':1},'op':'c','ts_ms':7}
      x INT | ts_ms | {'after':{'ts_ms':8},'op':'c','ts_ms':7}
      x INT | x + product | {'after':{'product':1},'op':'r','source':{},'x':7}
      batch ARRAY<ROW<product INT>> | batch[1].product | {'batch':[{'product':8}]}
      x ROW<y ROW<product INT>> | x.y.product | {'x':{'y':{'product':8,'quantity':3}}}
      after STRING | JSON_VALUE(after, '$.product' RETURNING INT) | {'after':'{\\'product\\':8}','op':'c'}
      op STRING, after ROW<product INT> | after.product | {'before':{'product':7},'after':{'product':8},'op':'u'}
      """)
  void declaredMembersOfAnEnvelopeAreRead(String addedColumns, String expression, String record) {
    assertThat(
            runView(COLUMNS + ", " + addedColumns, "MAX(" + expression + ")", record)
                .finishView(0)
                .rows())
        .containsExactly("{\"x\":8}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      DECIMAL(12, 2) | v | $decimal | '+999' | -2704.67
      DECIMAL(12, 2) | v | $decimal | 19.99 | 19.99
      DOUBLE | v | $decimal | null | null
      DOUBLE | v | 'name':'io.debezium.data.VariableScaleDecimal' | {'scale':1,'value':'B88='} | 199.9
      ARRAY<DOUBLE> | v[2] | 'items':{$decimal} | ['AA==','B88='] | 19.99
      ROW<w DOUBLE> | v.w | 'fields':[{'field':'W',$decimal}] | {'W':'B88='} | 19.99
      TIMESTAMP | v | 'name':'io.debezium.time.Timestamp' | 253402300799000 | "9999-12-31T23:59:59Z"
      TIMESTAMP | v | 'name':'io.debezium.time.MicroTimestamp' | -1000000000 | "1969-12-31T23:43:20Z"
      DATE | v | 'name':'org.apache.kafka.connect.data.Date' | 365 | "1971-01-01"
      BIGINT | v | 'name':'io.debezium.time.Timestamp' | 1000 | 1000
      """)
  void connectSchemaGivesTheMeaningOfAValue(
      String type, String expression, String fieldSchema, String value, String expected) {
    String fields =
        "'fields':[{'field':'v'," + fieldSchema.replace("$decimal", DECIMAL_SCHEMA) + "}]";
    String plain = "{'schema':{%s},'payload':{'v':%s}}".formatted(fields, value);
    String debezium =
        "{'schema':{'fields':[{'field':'after',%s}]},'payload':{'op':'c','after':{'v':%s}}}"
            .formatted(fields, value);
    for (LocalPipeline pipeline :
        List.of(
            runView("v " + type, "MAX(" + expression + ")", plain),
            runView("v " + type, "MAX(" + expression + ")", debezium),
            runView(
                "`schema` STRING, payload ROW<v " + type + ">",
                "MAX(payload." + expression + ")",
                plain),
            runView("payload ROW<v " + type + ">", "MAX(payload." + expression + ")", plain))) {
      assertThat(pipeline.finishView(0).rows()).containsExactly("{\"x\":" + expected + "}");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      TIMESTAMP | {'v':'2026010912'} | 20260109T12
      TIMESTAMP | {'v':'202601091230'} | 20260109T1230
      TIMESTAMP | {'v':253402300799000} | TO_TIMESTAMP_LTZ
      TIMESTAMP | {'v':253402214400} | TO_TIMESTAMP_LTZ
      TIMESTAMP | {'schema':{'fields':[{'field':'v','name':'io.debezium.time.MicroTime'}]},'payload':{'v':3600000000}} | without a date
      INT | {'schema':{'fields':[{'field':'v','type':'bytes'}]},'payload':{'v':'1234'}} | base64
      """)
  void ambiguousValueIsADeadLetter(String type, String record, String expectedReason) {
    assertThat(runView("v " + type, "MAX(v)", record).finishDeadLetters().rows())
        .singleElement()
        .asString()
        .contains(expectedReason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      'source':{'app':'ios'},'op':'m' | 5
      'source':{'app':'ios'},'op':'u','before':{'amount':1} | 5
      'source':{'app':'ios'},'op':'c','before':null | 5
      'source':{'app':'ios'},'op':'c','after':{'amount':95} | 5
      'source':{'connector':'mysql'},'op':'c','after':{'amount':95} | 95
      """)
  void topLevelEventMayUseTheNamesOfDebezium(String members, int expected) {
    String record = "{'id':1,'amount':5," + members + "}";
    assertThat(runView("id INT, amount INT", "SUM(amount)", record).finishView(0).rows())
        .containsExactly("{\"x\":" + expected + "}");
  }

  @ParameterizedTest
  @CsvSource({"STRING, source, 0", "INT, source, 0", "ROW<db STRING>, source.db, 1"})
  void onlyARowColumnReadsTheMetadataOfDebezium(String type, String expression, int expected) {
    String record = "{'after':{'id':1},'source':{'db':'shop'},'op':'c'}";
    assertThat(
            runView("id INT, source " + type, "COUNT(" + expression + ")", record)
                .finishView(0)
                .rows())
        .containsExactly("{\"x\":" + expected + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
      payload | STRING | {'schema':{},'payload':{'id':1,'payload':'x'}} | 1
      payload | STRING | {'schema':{},'payload':{'after':{'id':1},'source':{},'op':'c'}} | 1
      payload | STRING | {'schema':{},'payload':{'before':{'id':1},'source':{},'op':'d'}} | 1
      payload | STRING | {'payload':{'after':{'id':1}}} | 0
      event | STRING | {'Event':{'id':1,'event':'click'}} | 0
      data | STRING | {'data':{'id':1,'data':'x'}} | 0
      data | STRING | {'specversion':'1.0','data':{'id':1,'data':'x'}} | 1
      before | BIGINT | {'before':null,'after':{'id':1,'before':3},'op':'c'} | 1
      payload | STRING | {'schema':{},'payload':{'id':1}} | 0
      payload | STRING | {'id':2,'payload':{'id':1,'payload':'x'}} | 0
      """)
  void wrapperMayHaveTheNameOfAScalarColumn(
      String column, String type, String record, int deadLetterCount) {
    for (String argument : List.of("*", column)) {
      LocalPipeline pipeline =
          runView("id INT, " + column + " " + type, "COUNT(" + argument + ")", record);
      assertThat(pipeline.finishView(0).rows()).hasSize(1 - deadLetterCount);
      assertThat(pipeline.finishDeadLetters().rows())
          .hasSize(deadLetterCount)
          .allMatch(row -> row.contains("as a ROW"));
    }
  }

  @Test
  void firstFeatureLevelCountsAnEnvelopeThatItDoesNotKnow() {
    String record = "{'id':'e','event':'Ordered','properties':{'product':8}}";

    assertThat(runView(COLUMNS, "COUNT(*)", record, Release.FIRST_LEVEL).finishView(0).rows())
        .containsExactly("{\"x\":1}");
  }

  private static LocalPipeline runView(String columns, String aggregate, String record) {
    return runView(columns, aggregate, record, Release.CURRENT.maxLevel());
  }

  private static LocalPipeline runView(
      String columns, String aggregate, String record, int featureLevel) {
    Catalog catalog =
        Fixtures.PLANNER.apply(
            Catalog.EMPTY,
            Fixtures.expand(
                "CREATE TABLE events (%s, arrival AS PROCTIME()); CREATE VIEW totals AS SELECT %s AS x FROM $windows $group"
                    .formatted(columns, aggregate)));
    return new LocalPipeline(
        catalog.getTablePlan(catalog.tables().getFirst()).withFeatureLevel(featureLevel),
        LocalPipeline.encode(List.of(record.replace('\'', '"'))),
        0);
  }

  @Test
  void openWindowKeepsTheColumnsThatDecideWhatIsAWrapper() {
    String view =
        Fixtures.expand("CREATE VIEW %s AS SELECT k, COUNT(*) AS n FROM $windows $group, k;");
    Catalog catalog =
        Fixtures.PLANNER.apply(
            Catalog.EMPTY,
            "CREATE TABLE events (k INT, arrival AS PROCTIME());"
                + "ALTER TABLE events ADD (coupon STRING, data ROW<k INT>);"
                + view.formatted("earlier")
                + view.formatted("later"));
    EarlierColumns earlier = new EarlierColumns(1, List.of(catalog.views().getFirst().id()));
    TablePlan plan = new TablePlan(catalog.tables().getFirst(), catalog.views(), List.of(earlier));
    List<String> records =
        List.of(
            "{\"k\": 1, \"payload\": {\"coupon\": \"X\"}}",
            "{\"data\": {\"k\": 2}}",
            "{\"k\": 3}",
            "invalid");

    LocalPipeline pipeline = new LocalPipeline(plan, LocalPipeline.encode(records), 1);

    assertThat(pipeline.finishView(0).rows())
        .containsExactlyInAnyOrder("{\"k\":1,\"n\":1}", "{\"k\":3,\"n\":1}");
    assertThat(pipeline.finishView(1).rows())
        .containsExactlyInAnyOrder("{\"k\":null,\"n\":1}", "{\"k\":3,\"n\":1}");
    assertThat(pipeline.finishView(0).deadLetterCount()).isEqualTo(2);
    assertThat(pipeline.finishDeadLetters().rows())
        .map(row -> row.replaceFirst(".*\"view\":(.*?),.*\"offset\":(\\d+).*", "$1 $2"))
        .containsExactlyInAnyOrder("\"later\" 0", "\"earlier\" 1", "null 3");
  }
}
