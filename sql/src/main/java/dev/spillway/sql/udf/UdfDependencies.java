package dev.spillway.sql.udf;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds a class that a function needs and that its jars lack, without running any of its code.
 *
 * <p>It follows calls and static initializers within the function's package and its subpackages.
 * Libraries are not followed, because they refer to optional dependencies that they never load.
 */
final class UdfDependencies {
  private static final String STATIC_INITIALIZER = "<clinit>";

  /** A method that catches one of these expects that a class may be missing. */
  private static final Set<String> LINKAGE_ERRORS =
      Set.of("java/lang/NoClassDefFoundError", "java/lang/LinkageError");

  private final ClassLoader loader;
  private final String packagePrefix;
  private final Set<ClassMember> visitedMembers = new HashSet<>();
  private final Deque<ClassMember> unvisitedMembers = new ArrayDeque<>();

  /** {@code className} is in the form of class files. The name stands for all of its overloads. */
  private record ClassMember(String className, String name) {}

  private UdfDependencies(Class<?> type) {
    loader = type.getClassLoader();
    packagePrefix =
        type.getPackageName().isEmpty() ? "" : type.getPackageName().replace('.', '/') + "/";
  }

  /** Returns a description of the first class that cannot be loaded. */
  static Optional<String> findMissingClass(Class<?> type, String methodName) {
    return new UdfDependencies(type)
        .search(new ClassMember(type.getName().replace('.', '/'), methodName));
  }

  private Optional<String> search(ClassMember entryPoint) {
    addMember(entryPoint);
    for (ClassMember caller; (caller = unvisitedMembers.poll()) != null; ) {
      for (MemberRefEntry reference : listReferences(caller)) {
        String className = reference.owner().asInternalName();
        try {
          Class.forName(className.replace('/', '.'), false, loader);
        } catch (ClassNotFoundException | LinkageError e) {
          return Optional.of(
              "%s.%s uses %s, which cannot be loaded (%s)"
                  .formatted(caller.className, caller.name, className, e)
                  .replace('/', '.'));
        }
        addMember(new ClassMember(className, reference.name().stringValue()));
      }
    }
    return Optional.empty();
  }

  private void addMember(ClassMember member) {
    boolean isOwnClass =
        packagePrefix.isEmpty()
            ? !member.className.contains("/")
            : member.className.startsWith(packagePrefix);
    if (isOwnClass && visitedMembers.add(member)) {
      unvisitedMembers.add(member);
      addMember(new ClassMember(member.className, STATIC_INITIALIZER));
    }
  }

  private List<MemberRefEntry> listReferences(ClassMember member) {
    try (InputStream input = loader.getResourceAsStream(member.className + ".class")) {
      return input == null
          ? List.of()
          : ClassFile.of().parse(input.readAllBytes()).methods().stream()
              .filter(method -> method.methodName().equalsString(member.name))
              .flatMap(UdfDependencies::listReferences)
              .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Stream<MemberRefEntry> listReferences(MethodModel method) {
    return method.code().stream()
        .filter(
            code ->
                code.exceptionHandlers().stream()
                    .map(ExceptionCatch::catchType)
                    .flatMap(Optional::stream)
                    .map(ClassEntry::asInternalName)
                    .noneMatch(LINKAGE_ERRORS::contains))
        .flatMap(code -> code.elementStream())
        .flatMap(UdfDependencies::listReferences);
  }

  private static Stream<MemberRefEntry> listReferences(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> Stream.of(call.method());
      case FieldInstruction access -> Stream.of(access.field());
      case InvokeDynamicInstruction lambda ->
          lambda.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .map(argument -> ((MethodHandleEntry) argument).reference());
      default -> Stream.empty();
    };
  }
}
