package dev.spillway.engine.aggregate;

import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * Hashes the keys of a group as the {@link KeyIndex} of {@link Partitioning#keyTypes} does. The
 * hash of a number depends only on its value, also if it does not fit those types.
 */
final class ConvertedKeyHash implements IntToLongFunction {
  private static final BigInteger UNSCALED_LIMIT = BigInteger.TEN.pow(DataType.MAX_PRECISION);

  private final KeyIndex keys;
  private final Partitioning partitioning;
  private final ByteArena arena = new ByteArena(64);
  private final ByteArena encoding = new ByteArena(64);
  private final ValueVector[] keyVectors;
  private final ValueVector unscaled =
      new ValueVector(DataType.decimal(DataType.MAX_PRECISION, 0), arena, 1);
  private final boolean hasLongKey;

  /** The {@code impliedKeys} of a join do not count, so its one other key is hashed as if alone. */
  ConvertedKeyHash(
      KeyIndex keys,
      List<DataType> keyTypes,
      List<Integer> impliedKeys,
      Partitioning partitioning) {
    this.keys = keys;
    this.partitioning = partitioning;
    keyVectors =
        keyTypes.stream().map(type -> new ValueVector(type, arena, 1)).toArray(ValueVector[]::new);
    hasLongKey =
        keyTypes.size() - impliedKeys.size() == 1
            && partitioning.keyIndexes().size() == 1
            && !impliedKeys.contains(partitioning.keyIndexes().getFirst())
            && KeyEncoding.isFixedWidth(partitioning.keyTypes().getFirst());
  }

  @Override
  public long applyAsLong(int group) {
    keys.load(new int[] {group}, 0, 1, keyVectors);
    long hash = 0;
    for (int index = 0; index < partitioning.keyIndexes().size(); index++) {
      ValueVector key =
          convertKey(
              keyVectors[partitioning.keyIndexes().get(index)], partitioning.keyTypes().get(index));
      if (hasLongKey) {
        hash = LongKeyIndex.hashKey(key.isAbsent(0) ? 0 : key.getUnscaled(0).longValue());
      } else {
        KeyEncoding.append(encoding, key, 0);
        hash = Bytes.computeHash(encoding.getArray(), 0, encoding.getSize(), hash);
        encoding.clearAndTrim();
      }
    }
    arena.clearAndTrim();
    return hash;
  }

  private ValueVector convertKey(ValueVector key, DataType type) {
    if (key.isAbsent(0) || !type.kind().isExactNumber()) {
      return key;
    }
    BigDecimal value = key.getDecimal(0).stripTrailingZeros();
    BigInteger digits = value.setScale(Math.max(type.scale(), value.scale())).unscaledValue();
    unscaled.setUnscaled(0, digits.remainder(UNSCALED_LIMIT));
    return unscaled;
  }
}
