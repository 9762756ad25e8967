package dev.spillway.systemtest.upgrade;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds a release that follows this checkout's: it supports one more feature level, at which five
 * formats have another version and another field. Only the patched classes are compiled.
 *
 * <p>It uses only the JDK, so {@code java NextRelease.java CHECKOUT OUTPUT_DIRECTORY} runs it.
 */
public final class NextRelease {
  /** A process of that release prints this and a name when it first writes a new format. */
  public static final String WRITE_NOTICE = "writes the next format of ";

  public static final List<String> CHANGED_FORMATS =
      List.of("entry", "snapshot", "exchange", "task", "partial");

  /** {@code pattern} must match exactly once in the source of {@code className}. */
  private record Patch(String module, String className, String pattern, String replacement) {}

  private static final String NEXT_FIELD_SOURCE =
      """
      package dev.spillway.codec;

      public final class NextField {
        private static final long VALUE = 0x4E45585446494C44L;
        private static final java.util.Set<String> WRITTEN_NAMES =
            java.util.concurrent.ConcurrentHashMap.newKeySet();

        /** A format that the latest levels have not changed has a shorter row. */
        public static int[] addNextVersion(int... versions) {
          int[] extended = java.util.Arrays.copyOf(versions, Release.CURRENT.maxLevel());
          java.util.Arrays.fill(
              extended, versions.length, extended.length, versions[versions.length - 1]);
          extended[extended.length - 1]++;
          return extended;
        }

        public static WireWriter write(WireWriter writer, boolean isNext, String name) {
          if (isNext && WRITTEN_NAMES.add(name)) {
            System.err.println("%s" + name);
          }
          return isNext ? writer.writeLong(VALUE) : writer;
        }

        public static void read(WireReader reader, boolean isNext) {
          if (isNext && reader.readLong() != VALUE) {
            throw new AssertionError("the field of the next format is missing");
          }
        }

        public static WireWriter writeVersion(
            WireWriter writer, Format format, int version, String name) {
          return write(writer.writeByte(version), version == format.getMaxVersion(), name);
        }

        public static int readVersion(WireReader reader, Format format) {
          int version = format.readVersion(reader);
          read(reader, version == format.getMaxVersion());
          return version;
        }
      }
      """
          .formatted(WRITE_NOTICE);

  private NextRelease() {}

  public static void main(String[] arguments) throws IOException {
    System.out.println(build(Path.of(arguments[0]), Path.of(arguments[1])));
  }

  /** Returns a directory for {@code SPILLWAY_LIB}. The checkout's jars must be built. */
  public static Path build(Path checkout, Path outputDirectory) throws IOException {
    Path sourceDirectory = Files.createDirectories(outputDirectory.resolve("sources"));
    Files.writeString(sourceDirectory.resolve("NextField.java"), NEXT_FIELD_SOURCE);
    for (Patch patch : listPatches()) {
      applyPatch(patch, checkout, sourceDirectory);
    }
    Path library = Files.createDirectories(outputDirectory.resolve("lib"));
    for (Path file : listFiles(checkout.resolve("cli/target/lib").toRealPath(), 1)) {
      Path copy = library.resolve(file.getFileName());
      if (file.getFileName().toString().startsWith("spillway-")) {
        Files.copy(file, copy);
      } else {
        Files.createSymbolicLink(copy, file);
      }
    }
    Path classDirectory = outputDirectory.resolve("classes");
    compileSources(sourceDirectory, library, classDirectory);
    for (Path classFile : listFiles(classDirectory, Integer.MAX_VALUE)) {
      if (Files.isRegularFile(classFile)) {
        replaceClass(library, classDirectory.relativize(classFile), classFile);
      }
    }
    return library;
  }

  private static List<Patch> listPatches() {
    List<Patch> patches = new ArrayList<>();
    patches.add(
        new Patch(
            "codec",
            "Release",
            "CURRENT = new Release\\((\"[^\"]+\"), (\\w+), (\\d+)\\)",
            "CURRENT = new Release($1 + \"-next\", $2, $3 + 1)"));
    patches.addAll(changeFormat("SEQUENCER_ENTRY", "entry", "log", "SequencerEntry"));
    patches.addAll(changeFormat("SEQUENCER_SNAPSHOT", "snapshot", "log", "SequencerState"));
    patches.addAll(changeFormat("EXCHANGE_MESSAGE", "exchange", "dataflow", "Exchange"));
    patches.addAll(changeFormat("PARTIAL", "partial", "engine", "Partials"));
    // A message without a version gets a new tag.
    patches.add(
        new Patch(
            "worker",
            "RouterMessage",
            "plan\\.writeTo\\(writer",
            """
            if (plan.featureLevel() == Release.CURRENT.maxLevel()) {
              writer = NextField.write(new WireWriter().writeByte(99), true, "task");
            }
            $0"""));
    patches.add(
        new Patch(
            "worker",
            "RouterMessage",
            "int tag = reader\\.readByte\\(\\);",
            "$0 NextField.read(reader, tag == 99); tag = tag == 99 ? LoadPlan.TAG : tag;"));
    return patches;
  }

  private static List<Patch> changeFormat(
      String constant, String name, String module, String className) {
    String format = "Format." + constant;
    return List.of(
        new Patch(
            "codec",
            "Format",
            "\\b(" + constant + "\\(\"[^\"]*\", \\d+, )([^)]*)\\)",
            "$1NextField.addNextVersion($2))"),
        new Patch(
            module,
            className,
            "(new WireWriter\\([^)]*\\))\\.writeByte\\(version\\)",
            "NextField.writeVersion($1, %s, version, \"%s\")".formatted(format, name)),
        new Patch(
            module,
            className,
            Pattern.quote(format + ".readVersion(reader)"),
            "NextField.readVersion(reader, " + format + ")"));
  }

  private static void applyPatch(Patch patch, Path checkout, Path sourceDirectory)
      throws IOException {
    Path file = sourceDirectory.resolve(patch.className + ".java");
    if (!Files.exists(file)) {
      Path original =
          listFiles(checkout.resolve(patch.module).resolve("src/main/java"), Integer.MAX_VALUE)
              .stream()
              .filter(path -> path.endsWith(file.getFileName()))
              .findAny()
              .orElseThrow(() -> new IOException("there is no source for " + patch));
      Files.writeString(
          file, Files.readString(original).replaceFirst(";", "; import dev.spillway.codec.*;"));
    }
    Matcher matcher = Pattern.compile(patch.pattern).matcher(Files.readString(file));
    long matchCount = matcher.results().count();
    if (matchCount != 1) {
      throw new IOException(patch + " has " + matchCount + " matches, expected 1");
    }
    Files.writeString(file, matcher.replaceFirst(patch.replacement));
  }

  private static void compileSources(Path sourceDirectory, Path library, Path classDirectory)
      throws IOException {
    String classPath =
        listFiles(library, 1).stream()
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator));
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", classDirectory.toString()));
    listFiles(sourceDirectory, 1).forEach(source -> arguments.add(source.toString()));
    ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
    if (javac.run(System.out, System.err, arguments.toArray(String[]::new)) != 0) {
      throw new IOException("the patched sources in " + sourceDirectory + " do not compile");
    }
  }

  /** {@code entryName} starts with dev/spillway/MODULE. */
  private static void replaceClass(Path library, Path entryName, Path classFile)
      throws IOException {
    String jarPrefix = "spillway-" + entryName.getName(2) + "-";
    for (Path jar : listFiles(library, 1)) {
      if (jar.getFileName().toString().startsWith(jarPrefix)) {
        try (FileSystem content = FileSystems.newFileSystem(jar)) {
          Files.copy(
              classFile,
              content.getPath(entryName.toString()),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }

  private static List<Path> listFiles(Path directory, int maxDepth) throws IOException {
    try (Stream<Path> paths = Files.walk(directory, maxDepth)) {
      return paths.skip(1).toList();
    }
  }
}
