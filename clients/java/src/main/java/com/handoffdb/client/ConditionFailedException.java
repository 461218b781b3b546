package com.handoffdb.client;

import com.google.protobuf.ByteString;

/** A transaction ended without effects, because a condition, floor or ceiling failed. */
public final class ConditionFailedException extends HandoffException {
  private static final long serialVersionUID = 1;

  private final ByteString key;

  ConditionFailedException(CallFailure failure) {
    super(failure.getMessage(), failure);
    key = failure.getKey();
  }

  /** Returns the key of the condition. If several have failed, it is any of their keys. */
  public ByteString getKey() {
    return key;
  }
}
