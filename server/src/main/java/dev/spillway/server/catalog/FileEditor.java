package dev.spillway.server.catalog;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.sql.SqlFile;
import dev.spillway.sql.SqlFiles;
import dev.spillway.sql.SqlPlanner;
import dev.spillway.sql.catalog.PlannedScript;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Plans {@link dev.spillway.server.api.NodeService#executeFiles}. */
record FileEditor(List<SqlFile> files, boolean isChangedOnly, AppliedFiles applied)
    implements CatalogService.Editor {
  @Override
  public CatalogService.Edit planEdit(SqlPlanner planner, Catalog catalog) {
    List<SqlFile> selected =
        files.stream().filter(file -> !isChangedOnly || applied.isChanged(file)).toList();
    SqlFiles script = new SqlFiles(planner, files);
    PlannedScript planned =
        selected.isEmpty()
            ? new PlannedScript(catalog, Set.of())
            : script.applyTo(catalog, selected::contains);
    boolean isKnownToMatch =
        selected.isEmpty()
            ? applied.isKnownToMatch(files)
            : selected.equals(files) && catalog.equals(Catalog.EMPTY);
    List<String> differences =
        isKnownToMatch ? List.of() : script.listDifferences(planned.catalog());

    Map<String, String> values = new HashMap<>();
    if (isChangedOnly) {
      values.putAll(AppliedFiles.createEntries(files));
    }
    if (differences.isEmpty()) {
      values.put(AppliedFiles.MATCH_KEY, AppliedFiles.joinDigests(files));
    }
    return new CatalogService.Edit(planned, values, differences);
  }
}
