package dev.spillway.server.config;

import dev.spillway.transport.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parsers of configuration values. Each throws {@link IllegalArgumentException} on bad text. */
final class ValueParsers {
  private static final Pattern SIZE = Pattern.compile("(?i)([0-9]{1,18}) *([KMGT]iB)?");

  private ValueParsers() {}

  static Function<String, Integer> createIntegerParser(int minimum, int maximum) {
    return createLongParser(minimum, maximum).andThen(Long::intValue);
  }

  static Function<String, Long> createLongParser(long minimum, long maximum) {
    return text -> {
      long value = text.matches("-?[0-9]{1,18}") ? Long.parseLong(text) : Long.MIN_VALUE;
      require(
          value >= minimum && value <= maximum, "an integer from " + minimum + " to " + maximum);
      return value;
    };
  }

  static Function<String, Double> createDecimalParser(double minimum, double maximum) {
    return text -> {
      double value = text.matches("[0-9]*\\.?[0-9]+") ? Double.parseDouble(text) : Double.NaN;
      require(value >= minimum && value <= maximum, "a number from " + minimum + " to " + maximum);
      return value;
    };
  }

  static <T> Function<String, List<T>> createListParser(Function<String, T> elementParser) {
    return text ->
        Arrays.stream(text.split(",", -1))
            .map(String::strip)
            .filter(element -> !element.isEmpty())
            .map(elementParser)
            .toList();
  }

  static long parseSize(String text) {
    Matcher matcher = SIZE.matcher(text);
    require(matcher.matches(), "a number of bytes, optionally with KiB, MiB, GiB or TiB");
    String unit = matcher.group(2);
    int shift = unit == null ? 0 : 10 * (1 + "KMGT".indexOf(Character.toUpperCase(unit.charAt(0))));
    long count = Long.parseLong(matcher.group(1));
    require(count > 0 && count <= Long.MAX_VALUE >> shift, "a size from 1 byte to 2^63 bytes");
    return count << shift;
  }

  static boolean parseBoolean(String text) {
    require(List.of("true", "false").contains(text.toLowerCase(Locale.ROOT)), "true or false");
    return Boolean.parseBoolean(text);
  }

  /** Returns a web origin as a browser sends it: in lower case, and without a default port. */
  static String parseOrigin(String text) {
    if (text.equals("*")) {
      return text;
    }
    String origin = text.toLowerCase(Locale.ROOT);
    require(
        origin.matches("[a-z][a-z0-9+.-]*://([a-z0-9._-]+|\\[[0-9a-f:.]+])(:[0-9]{1,5})?/?"),
        "* or an origin without a path or wildcard, such as https://shop.example");
    return origin
        .replaceFirst("/$", "")
        .replaceFirst("^(?:(http://.*):80|(https://.*):443)$", "$1$2");
  }

  static String parseZone(String text) {
    require(
        text.matches("[A-Za-z0-9._:/-]{1,63}"),
        "1 to 63 letters, digits and characters of '._:/-'");
    return text;
  }

  static Path parsePath(String text) {
    return Path.of(text).toAbsolutePath().normalize();
  }

  static Path parseReadableFile(String text) {
    Path file = parsePath(text);
    if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
      throw new IllegalArgumentException(file + " is not a readable file");
    }
    return file;
  }

  static Address parseAddress(String text) {
    Address address = Address.parse(text);
    require(address.port() > 0, "a port from 1 to 65535");
    return address;
  }

  /** Accepts a name or an address of this machine, which must resolve now. */
  static InetAddress parseLocalHost(String text) {
    try {
      return InetAddress.getAllByName(text)[0];
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("expected an IP address or a host name that resolves", e);
    }
  }

  static String parseCpuList(String text) {
    require(
        text.matches("[0-9]{1,4}(-[0-9]{1,4})?(,[0-9]{1,4}(-[0-9]{1,4})?)*"),
        "a CPU list such as 0-7 or 0,2,4-6");
    return text;
  }

  static void require(boolean condition, String expectation) {
    if (!condition) {
      throw new IllegalArgumentException("expected " + expectation);
    }
  }
}
