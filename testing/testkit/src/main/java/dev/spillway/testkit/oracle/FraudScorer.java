package dev.spillway.testkit.oracle;

import java.io.IOException;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;

/** The customer's fraud model. Implementations are deterministic and thread-safe. */
public interface FraudScorer {
  int computeScore(long viewerId, String ip, String userAgent, int dwellMillis);

  /** Binds {@code curio.FraudModel.computeScore} from the UDF jar. */
  static FraudScorer load(Path udfJar) throws IOException {
    ClassLoader loader = new URLClassLoader(new URL[] {udfJar.toUri().toURL()});
    MethodType type =
        MethodType.methodType(int.class, long.class, String.class, String.class, int.class);
    try {
      return MethodHandleProxies.asInterfaceInstance(
          FraudScorer.class,
          MethodHandles.publicLookup()
              .findStatic(loader.loadClass("curio.FraudModel"), "computeScore", type));
    } catch (ReflectiveOperationException e) {
      throw new IOException("cannot load curio.FraudModel.computeScore from " + udfJar, e);
    }
  }
}
