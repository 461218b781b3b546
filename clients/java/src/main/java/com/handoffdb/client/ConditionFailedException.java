package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass.ConditionReport;

/** A transaction ended without effects, because a condition, floor or ceiling failed. */
public final class ConditionFailedException extends HandoffException {
  private static final long serialVersionUID = 1;

  private final ByteString key;
  private final ConditionReport report;

  ConditionFailedException(CallFailure failure) {
    super(failure.getMessage(), failure);
    key = failure.getKey();
    report = failure.getConditionReport();
  }

  /** Returns the key of the condition. If several have failed, it is any of their keys. */
  public ByteString getKey() {
    return key;
  }

  /** Reports whether a condition, floor or ceiling on {@code otherKey} is known to have failed. */
  public boolean hasFailed(ByteString otherKey) {
    return key.equals(otherKey) || report.getOtherFailedKeysList().contains(otherKey);
  }

  /**
   * Reports whether the conditions of the inserts and requirements on {@code otherKey} are known to
   * have held. Only the partition of {@link #getKey} is known, for up to 4 KiB of keys.
   */
  public boolean hasPassed(ByteString otherKey) {
    return report.getPassedKeysList().contains(otherKey);
  }
}
