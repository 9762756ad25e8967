package dev.spillway.testkit.workload;

/** Stateless pseudo-random values, so that any event can be regenerated from its index. */
final class Hashing {
  private Hashing() {}

  /** One step of the SplitMix64 generator. */
  static long mix(long value) {
    long bits = value + 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return bits ^ (bits >>> 31);
  }

  /** A bijection of the integers whose results look random. */
  static int permute(int value) {
    int bits = value * 0x9E3779B9;
    bits = (bits ^ (bits >>> 16)) * 0x85EBCA6B;
    return bits ^ (bits >>> 13);
  }

  /** Maps uniform bits to an integer from 0 (inclusive) to {@code bound} (exclusive). */
  static int toRange(long bits, int bound) {
    return (int) Math.unsignedMultiplyHigh(bits, bound);
  }

  /** Maps uniform bits to a number from 0 (inclusive) to 1 (exclusive). */
  static double toFraction(long bits) {
    return (bits >>> 11) * 0x1.0p-53;
  }
}
