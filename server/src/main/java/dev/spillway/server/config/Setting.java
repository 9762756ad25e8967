package dev.spillway.server.config;

import java.util.function.Function;

/**
 * A configuration key and the type of its value.
 *
 * @param parser throws {@link IllegalArgumentException} with what it expected
 */
public record Setting<T>(String key, Function<String, T> parser) {}
