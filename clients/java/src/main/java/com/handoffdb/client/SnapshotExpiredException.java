package com.handoffdb.client;

/** A snapshot or a scan has outlasted its timeout. */
public final class SnapshotExpiredException extends HandoffException {
  private static final long serialVersionUID = 1;

  SnapshotExpiredException(CallFailure failure) {
    super(failure.getMessage(), failure);
  }
}
