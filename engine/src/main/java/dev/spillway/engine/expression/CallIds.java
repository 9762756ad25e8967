package dev.spillway.engine.expression;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.Expression;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Gives equal calls the same id. A call's key holds the ids of the calls among its arguments, so
 * all keys together are about as large as the expressions, however deep those are.
 */
final class CallIds {
  /** Keyed by encoding, because the first hashCode of a record class costs a new JVM tens of ms. */
  private final Map<ByteBuffer, Integer> idByKey = new HashMap<>();

  private final IdentityHashMap<Expression, Integer> idByCall = new IdentityHashMap<>();

  static boolean isCall(Expression expression) {
    return expression instanceof Expression.Call || expression instanceof Expression.UdfCall;
  }

  int getId(Expression call) {
    Integer id = idByCall.get(call);
    if (id == null) {
      ByteBuffer key = encodeKey(call);
      idByKey.putIfAbsent(key, idByKey.size());
      id = Objects.requireNonNull(idByKey.get(key));
      idByCall.put(call, id);
    }
    return id;
  }

  private ByteBuffer encodeKey(Expression call) {
    WireWriter key = new WireWriter();
    removeArguments(call).writeTo(key);
    for (Expression argument : call.arguments()) {
      key.writeBoolean(isCall(argument));
      if (isCall(argument)) {
        key.writeVarInt(getId(argument));
      } else {
        argument.writeTo(key);
      }
    }
    return ByteBuffer.wrap(key.toArray());
  }

  private static Expression removeArguments(Expression call) {
    return call instanceof Expression.UdfCall udfCall
        ? new Expression.UdfCall(call.type(), udfCall.function(), List.of())
        : new Expression.Call(call.type(), ((Expression.Call) call).function(), List.of());
  }
}
