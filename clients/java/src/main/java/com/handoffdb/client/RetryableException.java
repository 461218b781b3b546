package com.handoffdb.client;

import java.time.Duration;

/** A failure without effects, after which a rerun is likely to succeed. */
public abstract class RetryableException extends HandoffException {
  private static final long serialVersionUID = 1;

  private final Duration retryAfter;

  RetryableException(CallFailure failure) {
    super(failure.getMessage(), failure);
    retryAfter = failure.getRetryAfter();
  }

  /** Returns how long to wait before a rerun, which may be zero. */
  public Duration getRetryAfter() {
    return retryAfter;
  }
}
