package com.handoffdb.client;

/** A snapshot or a scan has outlasted its timeout, or a named snapshot does not exist. */
public final class SnapshotExpiredException extends HandoffException {
  private static final long serialVersionUID = 1;

  SnapshotExpiredException(CallFailure failure) {
    super(failure.getMessage(), failure);
  }
}
