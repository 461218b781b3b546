package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass;
import handoffdb.gateway.v1.GatewayOuterClass.Operation.Kind;

/**
 * A condition, a write or both, executed during a commit. All conditions are checked first, and
 * the writes follow in order. If a condition, floor or ceiling fails, the commit throws {@link
 * ConditionFailedException}. An operation is immutable.
 */
public final class Operation {
  private final GatewayOuterClass.Operation message;

  private Operation(GatewayOuterClass.Operation.Builder builder) {
    message = builder.build();
  }

  private static GatewayOuterClass.Operation.Builder newBuilder(Kind kind, ByteString key) {
    return GatewayOuterClass.Operation.newBuilder().setKind(kind).setKey(key);
  }

  /** Sets {@code key} to {@code value}. */
  public static Operation put(ByteString key, ByteString value) {
    return new Operation(newBuilder(Kind.PUT, key).setValue(value));
  }

  /** Removes {@code key} if it exists. */
  public static Operation delete(ByteString key) {
    return new Operation(newBuilder(Kind.DELETE, key));
  }

  /** Sets {@code key} to {@code value}, on the condition that it is absent. */
  public static Operation insert(ByteString key, ByteString value) {
    return new Operation(newBuilder(Kind.INSERT, key).setValue(value));
  }

  /**
   * Adds {@code delta} to the decimal integer that is the value of {@code key}, or that precedes
   * its first space. An absent key counts as 0. Additions to one key run concurrently.
   */
  public static Operation add(ByteString key, long delta) {
    return new Operation(newBuilder(Kind.ADD, key).setDelta(delta));
  }

  /** Adds like {@link #add}, on the condition that the sum is at least {@code floor}. */
  public static Operation addWithFloor(ByteString key, long delta, long floor) {
    return new Operation(newBuilder(Kind.ADD_WITH_FLOOR, key).setDelta(delta).setFloor(floor));
  }

  /** Adds like {@link #add}, on the condition that the sum is at most {@code ceiling}. */
  public static Operation addWithCeiling(ByteString key, long delta, long ceiling) {
    return new Operation(
        newBuilder(Kind.ADD_WITH_CEILING, key).setDelta(delta).setCeiling(ceiling));
  }

  /** Adds with the conditions of both {@link #addWithFloor} and {@link #addWithCeiling}. */
  public static Operation addWithBounds(ByteString key, long delta, long floor, long ceiling) {
    return new Operation(
        newBuilder(Kind.ADD_WITH_BOUNDS, key).setDelta(delta).setFloor(floor).setCeiling(ceiling));
  }

  /** Requires that {@code key} does not exist. */
  public static Operation requireAbsent(ByteString key) {
    return new Operation(newBuilder(Kind.REQUIRE_ABSENT, key));
  }

  /** Requires that {@code key} exists. */
  public static Operation requirePresent(ByteString key) {
    return new Operation(newBuilder(Kind.REQUIRE_PRESENT, key));
  }

  /** Requires that {@code key} exists and has {@code value}. */
  public static Operation requireEqual(ByteString key, ByteString value) {
    return new Operation(newBuilder(Kind.REQUIRE_EQUAL, key).setValue(value));
  }

  GatewayOuterClass.Operation getMessage() {
    return message;
  }
}
