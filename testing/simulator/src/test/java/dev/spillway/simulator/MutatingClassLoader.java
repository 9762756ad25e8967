package dev.spillway.simulator;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;

/** Loads a private copy of the product and the simulator, with one {@link PlantedBug}. */
final class MutatingClassLoader extends ClassLoader {
  private final PlantedBug bug;

  MutatingClassLoader(PlantedBug bug) {
    super(MutatingClassLoader.class.getClassLoader());
    this.bug = bug;
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith("dev.spillway.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes =
          name.equals(bug.className) ? mutate(input.readAllBytes()) : input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] mutate(byte[] original) {
    ClassHierarchyResolver resolver = ClassHierarchyResolver.ofResourceParsing(getParent());
    ClassFile format =
        ClassFile.of(
            ClassFile.DebugElementsOption.DROP_DEBUG,
            ClassFile.ClassHierarchyResolverOption.of(resolver));
    return format.transformClass(
        format.parse(original),
        ClassTransform.transformingMethodBodies(
            method -> method.methodName().equalsString(bug.methodName), bug.transform));
  }
}
