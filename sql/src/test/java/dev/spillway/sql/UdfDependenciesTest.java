package dev.spillway.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.sql.diagnostic.SqlException;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UdfDependenciesTest {
  private static final String FUNCTIONS =
      """
      package shop;
      import library.*;
      public class Functions {
        public static long callDirectly(long value) { return Missing.get(); }
        public static long callThroughHelper(long value) { return Helper.get(); }
        public static long readInitializedField(long value) { return Holder.VALUE; }
        public static long callInLambda(long value) {
          return java.util.stream.LongStream.of(value).map(next -> Missing.get()).sum();
        }
        public static long callNothing(long value) { return new long[] {value}.clone()[0]; }
        public static long callLibrary(long value) { return Present.get(false); }
        public static long callIfPresent(long value) {
          try { return Missing.get(); } catch (NoClassDefFoundError e) { return 0; }
        }
      }
      class Helper { static long get() { return Missing.get(); } }
      class Holder { static final long VALUE = Missing.get(); }
      """;

  @TempDir private static Path directory;

  @BeforeAll
  static void compileFunctions() throws IOException {
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                null,
                null,
                "-d",
                directory.toString(),
                writeSource("Functions", FUNCTIONS),
                writeLibraryClass("Missing", "get() { return 1; }"),
                writeLibraryClass(
                    "Present", "get(boolean has) { return has ? Missing.get() : 0; }"));
    assertThat(exitCode).isZero();
    Files.delete(directory.resolve("library/Missing.class"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"callDirectly", "callThroughHelper", "readInitializedField", "callInLambda"})
  void refusesFunctionThatNeedsAMissingClass(String method) {
    assertThatThrownBy(() -> createFunction(method))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("uses library.Missing, which cannot be loaded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"callNothing", "callLibrary", "callIfPresent"})
  void acceptsOptionalDependency(String method) throws IOException {
    assertThat(createFunction(method).functions()).hasSize(1);
  }

  private static Catalog createFunction(String method) throws IOException {
    try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
      return new SqlPlanner(loader)
          .apply(Catalog.EMPTY, "CREATE FUNCTION f AS 'shop.Functions." + method + "'");
    }
  }

  private static String writeLibraryClass(String name, String method) throws IOException {
    return writeSource(
        name, "package library; public class %s { public static long %s }".formatted(name, method));
  }

  private static String writeSource(String name, String source) throws IOException {
    return Files.writeString(directory.resolve(name + ".java"), source).toString();
  }
}
