package com.handoffdb.client;

/** A failed call. Only after an {@link OutcomeUnknownException} may it have had effects. */
public abstract class HandoffException extends RuntimeException {
  private static final long serialVersionUID = 1;

  HandoffException(String message, Throwable cause) {
    super(message, cause);
  }
}
