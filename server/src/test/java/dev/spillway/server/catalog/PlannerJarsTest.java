package dev.spillway.server.catalog;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.sql.diagnostic.SqlException;
import dev.spillway.worker.jar.JarCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlannerJarsTest {
  @Test
  void refusesAnEmptyJar(@TempDir Path directory) throws IOException {
    List<Path> files = List.of(Files.createFile(directory.resolve("library.jar")));
    try (PlannerJars jars =
        new PlannerJars(files, JarCache.createIn(directory), _ -> ByteBuffer.allocate(0))) {
      assertThatThrownBy(
              () ->
                  jars.createPlanner()
                      .apply(Catalog.EMPTY, "CREATE FUNCTION f AS 'java.lang.Math.cbrt'"))
          .isInstanceOf(SqlException.class)
          .hasMessageContaining("library.jar in sql.udf-jars is not a valid jar");
    }
  }
}
