package com.handoffdb.client;

/** The cluster refused the call because of an overload or a full disk. It had no effects. */
public final class OverloadedException extends RetryableException {
  private static final long serialVersionUID = 1;

  OverloadedException(CallFailure failure) {
    super(failure);
  }
}
