package com.handoffdb.client;

/** The input is malformed or exceeds a limit, so no retry can succeed. It had no effects. */
public final class InvalidRequestException extends HandoffException {
  private static final long serialVersionUID = 1;

  InvalidRequestException(CallFailure failure) {
    super(failure.getMessage(), failure);
  }
}
