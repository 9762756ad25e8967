package dev.spillway.sql.query;

import dev.spillway.engine.plan.Aggregate;
import dev.spillway.engine.plan.Expression;
import java.util.List;

/** The group keys and aggregates of a view that is being bound. */
interface Grouping {
  List<Expression> getKeys();

  List<Aggregate> getAggregates();
}
