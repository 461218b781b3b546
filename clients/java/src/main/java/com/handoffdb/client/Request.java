package com.handoffdb.client;

import io.grpc.Deadline;
import java.util.concurrent.CompletableFuture;

/**
 * A request of which identical copies may be sent to several gateways.
 *
 * @param <R> the type of the response
 */
interface Request<R> {
  /** Returns a future of the response or of a {@link CallFailure}, which cancels the copy too. */
  CompletableFuture<R> sendCopy(Gateway gateway, Deadline deadline);

  /** Returns the node whose gateway needs no further network hop, or 0. */
  default long getLeaderNodeId() {
    return 0;
  }
}
