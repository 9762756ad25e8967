package dev.spillway.worker.jar;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.AccessFlag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the uses of process-wide state in a class file. Separate class loaders do not separate that
 * state, so concurrent calls of such a class could affect each other.
 */
final class ProcessStateUse {
  /** Prefixes of "class.member". Reflective calls are not recognized. */
  private static final List<String> MEMBER_PREFIXES =
      List.of(
          // A JNI library belongs to one class loader, and any native library has one copy.
          "java/lang/System.load",
          "java/lang/Runtime.load",
          "java/lang/foreign/Linker.",
          "java/lang/foreign/SymbolLookup.",
          // Settings and registries of the JVM.
          "java/lang/System.set",
          "java/lang/System.clearProperty",
          "java/lang/System.getProperties",
          "java/net/URL.setURLStreamHandlerFactory",
          "java/net/URLConnection.setContentHandlerFactory",
          "java/net/URLConnection.setFileNameMap",
          "java/security/Security.addProvider",
          "java/security/Security.insertProviderAt",
          "java/security/Security.removeProvider",
          "java/security/Security.setProperty",
          "java/sql/DriverManager.",
          "java/time/zone/ZoneRulesProvider.registerProvider",
          "java/util/prefs/",
          "javax/imageio/",
          "javax/management/",
          "sun/misc/Signal.",
          // The identity of the process, as in the name of a temporary file or in a file lock.
          "java/lang/ProcessHandle.current",
          "java/lang/management/",
          "java/nio/channels/AsynchronousFileChannel.lock",
          "java/nio/channels/AsynchronousFileChannel.tryLock",
          "java/nio/channels/FileChannel.lock",
          "java/nio/channels/FileChannel.tryLock");

  private ProcessStateUse() {}

  /** Describes the first use in {@code classFile}, or returns null if it has none. */
  static @Nullable String findUse(byte[] classFile) {
    try {
      return findUse(ClassFile.of().parse(classFile));
    } catch (IllegalArgumentException e) {
      return "cannot be parsed (" + e.getMessage() + ")";
    }
  }

  private static @Nullable String findUse(ClassModel model) {
    for (MethodModel method : model.methods()) {
      if (method.flags().has(AccessFlag.NATIVE)) {
        return "has the native method " + method.methodName().stringValue();
      }
    }
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member) {
        String name = member.owner().asInternalName() + "." + member.name().stringValue();
        if (isProcessState(name)) {
          return "uses " + name.replace('/', '.');
        }
      }
    }
    return null;
  }

  private static boolean isProcessState(String memberName) {
    for (String prefix : MEMBER_PREFIXES) {
      if (memberName.startsWith(prefix)) {
        return true;
      }
    }
    // Locale, TimeZone, Authenticator, ProxySelector, SSLContext and others.
    return memberName.startsWith("java") && memberName.contains(".setDefault");
  }
}
