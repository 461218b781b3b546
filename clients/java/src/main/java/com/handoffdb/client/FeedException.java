package com.handoffdb.client;

/** A feed cannot continue from the reader's cursor without a gap. */
public final class FeedException extends HandoffException {
  private static final long serialVersionUID = 1;

  /** Why the feed cannot continue. */
  public enum Reason {
    /** The feed was deleted, or its creation is incomplete. */
    NOT_FOUND,
    /** Changes after the cursor were deleted. Start again with an initial scan. */
    EXPIRED,
    /** An unsafe recovery or a restore may have undone delivered commits. Create a new feed. */
    INTERRUPTED
  }

  private final Reason reason;

  FeedException(Reason reason, CallFailure failure) {
    super(failure.getMessage(), failure);
    this.reason = reason;
  }

  /** Returns why the feed cannot continue. */
  public Reason getReason() {
    return reason;
  }
}
