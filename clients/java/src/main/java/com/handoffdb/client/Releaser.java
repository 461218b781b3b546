package com.handoffdb.client;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Sends the requests that release locks or snapshots until they are answered. */
final class Releaser {
  private static final long ATTEMPT_TIMEOUT_MILLIS = 1000;
  private static final long REPEAT_DELAY_MILLIS = 250;
  /** Bounds the memory and the traffic of the repeated requests. */
  private static final int MAX_PENDING_COUNT = 4096;

  private final GatewayPool gateways;
  private final CallExecutor executor;
  private final AtomicInteger pendingCount = new AtomicInteger();

  Releaser(GatewayPool gateways, CallExecutor executor) {
    this.gateways = gateways;
    this.executor = executor;
  }

  /**
   * Waits for at most a second, and then repeats {@code request} in the background. It stops after
   * {@code lifetime}, within which the cluster ends the transaction or snapshot by itself.
   */
  void sendRelease(Request<?> request, Duration lifetime) {
    Deadline expiry = Deadline.after(lifetime.toNanos(), TimeUnit.NANOSECONDS);
    try {
      executor.executeRequest(request, newAttemptDeadline());
    } catch (CallFailure failure) {
      if (pendingCount.incrementAndGet() > MAX_PENDING_COUNT) {
        pendingCount.decrementAndGet();
      } else {
        handleResult(request, expiry, null, failure);
      }
    }
  }

  /** {@code error} is null after an answer, and {@code gateway} is null for the first attempt. */
  private void handleResult(Request<?> request, Deadline expiry, Gateway gateway, Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause == null || cause instanceof CallFailure failure && failure.isFinal()
        || expiry.isExpired()) {
      pendingCount.decrementAndGet();
      return;
    }
    gateways.scheduleTask(() -> {
      Gateway next = gateways.selectGateway(request.getLeaderNodeId(), gateway);
      request.sendCopy(next, newAttemptDeadline())
          .orTimeout(ATTEMPT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
          .whenComplete((response, nextError) -> handleResult(request, expiry, next, nextError));
    }, REPEAT_DELAY_MILLIS);
  }

  private static Deadline newAttemptDeadline() {
    return Deadline.after(ATTEMPT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}
