package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass.BeginResponse;
import handoffdb.gateway.v1.GatewayOuterClass.Derivation;
import handoffdb.gateway.v1.GatewayOuterClass.Partition;
import handoffdb.gateway.v1.GatewayOuterClass.Result;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A partition's leader, and a token from Begin from which its transactions are derived. It is
 * thread-safe.
 */
final class Route {
  /** Bounds the drift between the start times of transactions and the cluster's clocks. */
  static final long LIFETIME_MILLIS = TimeUnit.MINUTES.toMillis(1);
  private static final int START_TIME_DIGITS = 16;

  final Partition partition;
  final ByteString token;
  private final String transactionId;
  private final long creationNanos = System.nanoTime();
  /** The monotonic clock may stop while the machine is suspended. */
  private final long creationMillis = System.currentTimeMillis();
  /** Invariant: no offset is used twice. Otherwise two transactions would have one ID. */
  private final AtomicLong lastOffsetNanos = new AtomicLong();
  private volatile long leaderNodeId;
  private volatile boolean isInvalid;

  Route(BeginResponse response) {
    partition = response.getPartition();
    token = response.getToken();
    transactionId = response.getTransactionId();
    leaderNodeId = partition.getLeaderNodeId();
  }

  long getLeaderNodeId() {
    return leaderNodeId;
  }

  boolean isValid() {
    return !isInvalid
        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - creationNanos) < LIFETIME_MILLIS
        && System.currentTimeMillis() - creationMillis < LIFETIME_MILLIS;
  }

  void invalidate() {
    isInvalid = true;
  }

  void observeResult(Result result) {
    if (result.getRangeGeneration() > partition.getRangeGeneration()) {
      invalidate();
    }
    if (result.getLeaderNodeId() != 0) {
      leaderNodeId = result.getLeaderNodeId();
    }
  }

  /** Names a new transaction, whose first attempt began at the monotonic {@code startTime}. */
  Derivation deriveTransaction(long startTime) {
    long now = System.nanoTime();
    long offset = lastOffsetNanos.updateAndGet(last -> Math.max(last + 1, now - creationNanos));
    return Derivation.newBuilder().setStartOffsetNs(offset).setAgeNs(now - startTime).build();
  }

  String getTransactionId(Derivation derivation) {
    long startTime = HexFormat.fromHexDigitsToLong(transactionId, 0, START_TIME_DIGITS);
    return HexFormat.of().toHexDigits(startTime + derivation.getStartOffsetNs())
        + transactionId.substring(START_TIME_DIGITS);
  }
}
