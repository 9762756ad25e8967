package dev.spillway.testkit.workload;

import java.util.List;
import java.util.stream.IntStream;

/** The attributes of a viewer, as functions of the viewer id. */
public final class Viewers {
  static final int COUNT = 40_000_000;

  /** One of this many viewers has one of {@link #SHARED_IP_COUNT} addresses. */
  private static final int SHARED_IP_INTERVAL = 50;

  private static final int SHARED_IP_COUNT = 5000;

  static final List<String> COUNTRIES =
      List.of("US", "US", "US", "US", "GB", "DE", "FR", "BR", "IN", "JP", "KR", "CA", "MX", "ID");
  private static final List<String> PLATFORMS =
      List.of(
          "iPhone; CPU iPhone OS 18_%d like Mac OS X",
          "Linux; Android 1%d; Pixel 9",
          "Linux; Android 1%d; SM-S928B",
          "Macintosh; Intel Mac OS X 14_%d",
          "Windows NT 10.%d; Win64; x64");
  static final List<String> USER_AGENTS =
      IntStream.range(0, 300).mapToObj(Viewers::createUserAgent).toList();

  private Viewers() {}

  public static String getUserAgent(long viewerId) {
    return USER_AGENTS.get(Hashing.toRange(Hashing.mix(viewerId + COUNT), USER_AGENTS.size()));
  }

  public static String getIp(long viewerId) {
    return formatIp(getIpBits(viewerId));
  }

  /** Returns whether other viewers can have this viewer's address. */
  public static boolean hasSharedIp(long viewerId) {
    return viewerId % SHARED_IP_INTERVAL == 0;
  }

  public static int getIpBits(long viewerId) {
    if (!hasSharedIp(viewerId)) {
      return Hashing.permute((int) viewerId);
    }
    // The cube gives a few addresses many viewers. No viewer has an id above COUNT.
    double fraction = Hashing.toFraction(Hashing.mix(viewerId + 2L * COUNT));
    return Hashing.permute(COUNT + 1 + (int) (fraction * fraction * fraction * SHARED_IP_COUNT));
  }

  static String formatIp(int bits) {
    return (bits >>> 24) + "." + (bits >> 16 & 255) + "." + (bits >> 8 & 255) + "." + (bits & 255);
  }

  static String getCountry(long viewerId) {
    return COUNTRIES.get(Hashing.toRange(Hashing.mix(viewerId + 3L * COUNT), COUNTRIES.size()));
  }

  static long getSessionId(long viewerId) {
    return Hashing.mix(viewerId + 4L * COUNT);
  }

  private static String createUserAgent(int index) {
    String platform = PLATFORMS.get(index % PLATFORMS.size()).formatted(index / 5 % 6);
    return "Mozilla/5.0 (%s) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/%d.0.%d.0 Safari/537.36"
        .formatted(platform, 130 + index / 30, 6000 + index / 30 * 97);
  }
}
