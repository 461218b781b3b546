package com.handoffdb.client;

/** The client's certificate does not permit the call. It had no effects. */
public final class PermissionDeniedException extends HandoffException {
  private static final long serialVersionUID = 1;

  PermissionDeniedException(CallFailure failure) {
    super(failure.getMessage(), failure);
  }
}
