package com.handoffdb.client;

import io.grpc.Deadline;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Resends the identical request, to one gateway after another, until it gets a final answer. */
final class CallExecutor {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final GatewayPool gateways;

  CallExecutor(GatewayPool gateways) {
    this.gateways = gateways;
  }

  <R> R executeRequest(Request<R> request, Deadline deadline) throws CallFailure {
    Backoff backoff = new Backoff(deadline);
    Gateway gateway = null;
    CallFailure previous = null;
    int doublingCount = 0;
    while (true) {
      boolean isOverloaded =
          previous != null && previous.getCode() == Status.Code.RESOURCE_EXHAUSTED;
      gateway = gateways.selectGateway(request.getLeaderNodeId(), isOverloaded ? null : gateway);
      long sendTime = System.nanoTime();
      CompletableFuture<R> copy = request.sendCopy(gateway, deadline);
      try {
        R answer = waitForAnswer(copy, gateway, deadline, doublingCount);
        gateway.recordAnswer();
        return answer;
      } catch (CallFailure failure) {
        if (failure.getCode() == Status.Code.DEADLINE_EXCEEDED || deadline.isExpired()) {
          gateway.recordTimeout(sendTime);
        }
        if (copy.cancel(false)) {
          doublingCount = Math.min(doublingCount + 1, GatewayPool.MAX_DOUBLING_COUNT);
        }
        failure.setPrevious(previous);
        if (failure.isFinal() || gateways.isClosed()
            || !backoff.waitForNextAttempt(failure.getRetryAfter())) {
          throw failure;
        }
        failure.setPrevious(null);
        previous = failure;
      }
    }
  }

  /** Each abandoned copy doubles the intervals, so a call that is only slow completes. */
  private <R> R waitForAnswer(Future<R> copy, Gateway gateway, Deadline deadline, int doublingCount)
      throws CallFailure {
    long startTime = System.nanoTime();
    while (true) {
      long pollNanos = Math.min(
          POLL_INTERVAL_NANOS << doublingCount, deadline.timeRemaining(TimeUnit.NANOSECONDS));
      try {
        return copy.get(pollNanos, TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        throw e.getCause() instanceof CallFailure
            ? (CallFailure) e.getCause()
            : new CallFailure(Status.INTERNAL.withCause(e.getCause()), Map.of());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CallFailure(Status.CANCELLED, "the thread was interrupted");
      } catch (TimeoutException e) {
        long progressTime = copy instanceof GrpcCalls.ResponseFuture<?> stream
            ? stream.getProgressTime() : startTime;
        if (gateways.checkWait(gateway, progressTime, doublingCount) || deadline.isExpired()) {
          throw new CallFailure(
              Status.DEADLINE_EXCEEDED, "gateway " + gateway.address + " did not answer in time");
        }
      }
    }
  }
}
