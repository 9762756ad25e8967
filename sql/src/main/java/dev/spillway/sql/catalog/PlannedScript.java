package dev.spillway.sql.catalog;

import dev.spillway.engine.plan.Catalog;
import java.util.Set;

/**
 * The catalog after a script.
 *
 * @param targetIds the tables and views whose definitions the script states, changed or not
 */
public record PlannedScript(Catalog catalog, Set<Integer> targetIds) {}
