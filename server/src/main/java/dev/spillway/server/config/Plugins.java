package dev.spillway.server.config;

import java.util.List;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Loads implementations that a user has added to the class path. */
public final class Plugins {
  private Plugins() {}

  /** Creates the provider {@code className} of {@code service}, which {@code setting} selects. */
  public static <T> T loadProvider(Class<T> service, String setting, String className) {
    try {
      List<ServiceLoader.Provider<T>> providers = ServiceLoader.load(service).stream().toList();
      List<String> names = providers.stream().map(provider -> provider.type().getName()).toList();
      if (!names.contains(className)) {
        throw new ConfigurationException(
            "%s is '%s', but the jars in lib list %s in META-INF/services/%s"
                .formatted(setting, className, names, service.getName()));
      }
      return providers.get(names.indexOf(className)).get();
    } catch (ServiceConfigurationError e) {
      throw new ConfigurationException(
          setting + ": " + e.getMessage() + (e.getCause() == null ? "" : ": " + e.getCause()));
    }
  }
}
