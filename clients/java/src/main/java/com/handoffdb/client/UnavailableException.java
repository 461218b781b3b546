package com.handoffdb.client;

/**
 * No answer arrived before the timeout passed, the thread was interrupted or the client was closed.
 * No commit had been sent, so the call had no effects.
 */
public final class UnavailableException extends HandoffException {
  private static final long serialVersionUID = 1;

  UnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
