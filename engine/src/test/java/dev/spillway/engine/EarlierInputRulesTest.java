package dev.spillway.engine;

import static dev.spillway.engine.Plans.COUNT_ALL;
import static dev.spillway.engine.Plans.DEAD_LETTERS;
import static dev.spillway.engine.Plans.ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.Plans.ViewBuilder;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.engine.plan.TablePlan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EarlierInputRulesTest {
  private static final List<Column> COLUMNS =
      List.of(
          new Column(List.of("id"), DataType.BIGINT),
          new Column(List.of("name"), DataType.STRING),
          new Column(List.of("time"), DataType.TIMESTAMP),
          new Column(List.of("user"), DataType.ROW),
          new Column(List.of("user", "is_new"), DataType.BOOLEAN),
          new Column(List.of("before"), DataType.ROW),
          new Column(List.of("payload"), DataType.STRING));

  /** The last value is the view of the record's dead letter, or empty if it has none. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          3 | {'id':1,'name':'a','time':'2027-01-09T10:00:00.5+02:00','user':{'is_new':true}} |
          3 | \uFEFF {'id':1.0,'name':null,'time':'2027-01-09','user':null}   |
          3 | {'ID':'1','payload':7}                                          |
          3 | {'id':'1'}                                                      | null
          3 | {'id':'x','id':1}                                               | null
          3 | {'id':1.5}                                                      | null
          3 | {'name':7}                                                      | null
          3 | {'time':1800000000}                                             | null
          3 | {'time':'2027-01-09 10:00'}                                     | null
          3 | {'user':{'is_new':'true'}}                                      | null
          3 | `\0\0\0\0\1{'id':1}`                                            | null
          3 | {'id':                                                          | null
          3 | []                                                              | null
          3 |                                                                 | null
          3 | {'data':{'id':1}}                                               | 'v1'
          4 | `\0\0\0\0\1{'id':'1'}`                                          |
          4 | {'schema':{},'data':1}                                          |
          4 | {'op':'c','after':{'id':1}}                                     |
          4 | {'op':'u','after':{'id':1},'before':null}                       |
          4 | {'op':'u','after':{'other':1}}                                  | null
          4 | {'data':{'id':1}}                                               | null
          4 | {'id':1,'data':{'name':'a'}}                                    | 'v1'
          5 | {'id':1,'data':{'name':'a'}}                                    | null
          """)
  void tableRejectsExactlyTheRecordsThatTheEarlierReleaseDid(
      int entryVersion, String event, String expectedView) {
    TablePlan whole =
        Plans.createPlan(
            new ViewBuilder(
                List.of(ID, createReference(1), createReference(2), createReference(4)),
                COUNT_ALL));
    TableDefinition table =
        new TableDefinition(-DEAD_LETTERS, "events", "", false, COLUMNS, List.of());
    Pipeline pipeline =
        new Pipeline(
            new TablePlan(table, whole.views()),
            List.of(createMarkedRange(entryVersion, event)),
            0);

    if (expectedView == null) {
      assertThat(pipeline.getRows(DEAD_LETTERS)).isEmpty();
      assertThat(pipeline.getRows(1)).hasSize(1);
    } else {
      assertThat(pipeline.getRows(DEAD_LETTERS))
          .singleElement()
          .asString()
          .contains("'view':" + expectedView);
      assertThat(pipeline.getRows(1)).isEmpty();
    }
  }

  @Test
  void invalidBatchWithTheMarkHasADeadLetter() {
    BatchRange range = createMarkedRange(3, "{'id':1}");
    BatchRange misstated = new BatchRange(range.batch(), 0, 0, 0, 5, 0, 5, range.poisonReasons());

    assertThat(new Pipeline(Plans.createPlan(), List.of(misstated), 0).getRows(DEAD_LETTERS))
        .hasSize(1);
  }

  private static Expression createReference(int index) {
    return new Expression.ColumnReference(COLUMNS.get(index).type(), index);
  }

  private static BatchRange createMarkedRange(int entryVersion, String event) {
    BatchRange range = Pipeline.createRange(0, 0, Arrays.asList(event));
    Map<Integer, String> marks =
        Map.of(BatchRange.getEarlierRulesKey(entryVersion), BatchRange.PUBLISHED_REASON);
    return new BatchRange(range.batch(), 0, 0, range.arrivalMillis(), 1, 0, 1, marks);
  }
}
