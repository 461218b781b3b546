package com.handoffdb.client;

import java.time.Duration;

/** A failure without effects, after which a rerun is safe. */
public abstract class RetryableException extends HandoffException {
  private static final long serialVersionUID = 1;

  private final Duration retryAfter;
  /** A rerun would only take more of the disk's reserve, for the record of its abort. */
  final boolean isDiskFull;

  RetryableException(CallFailure failure) {
    super(failure.getMessage(), failure);
    retryAfter = failure.getRetryAfter();
    isDiskFull = failure.isDiskFull();
  }

  /** Returns how long to wait before a rerun, which may be zero. */
  public Duration getRetryAfter() {
    return retryAfter;
  }
}
