package com.handoffdb.client;

/** A transaction ended without effects, as after a lock conflict, its timeout or a failover. */
public final class AbortedException extends RetryableException {
  private static final long serialVersionUID = 1;

  AbortedException(CallFailure failure) {
    super(failure);
  }
}
