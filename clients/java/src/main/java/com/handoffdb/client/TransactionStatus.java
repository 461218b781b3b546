package com.handoffdb.client;

import handoffdb.gateway.v1.GatewayOuterClass;

/** The outcome of a transaction. */
public enum TransactionStatus {
  /** It has committed. */
  COMMITTED,
  /** It has no effects, and no delayed commit can change that. */
  ABORTED,
  /** It may have committed: it is older than the retention, or its record is not in the cluster. */
  EXPIRED,
  /** It is open or committing. Only {@link HandoffClient#inspectStatus} returns this. */
  UNDECIDED;

  static TransactionStatus fromMessage(GatewayOuterClass.Status status) {
    return switch (status) {
      case STATUS_COMMITTED -> COMMITTED;
      case STATUS_ABORTED -> ABORTED;
      case STATUS_EXPIRED -> EXPIRED;
      case STATUS_UNDECIDED -> UNDECIDED;
      default -> throw new UnavailableException("gateway answered the status " + status, null);
    };
  }
}
