package com.handoffdb.client;

/** A transaction may have committed. Call {@link HandoffClient#getStatus} before a rerun. */
public final class OutcomeUnknownException extends HandoffException {
  private static final long serialVersionUID = 1;

  private final String transactionId;

  OutcomeUnknownException(String transactionId, CallFailure failure) {
    super("outcome of transaction " + transactionId + " is unknown: " + failure.getMessage(),
        failure);
    this.transactionId = transactionId;
  }

  /** Returns the argument for {@link HandoffClient#getStatus}. */
  public String getTransactionId() {
    return transactionId;
  }
}
