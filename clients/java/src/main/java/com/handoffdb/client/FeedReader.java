package com.handoffdb.client;

import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass.ReadFeedRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ReadFeedResponse;
import io.grpc.ClientCall;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reads a feed from one gateway after another, each time from the last committed cursor. */
final class FeedReader {
  private static final long POLL_INTERVAL_MILLIS = 100;

  private final GatewayPool gateways;
  private final Supplier<Deadline> deadlines;
  private final FeedConsumer consumer;
  private ReadFeedRequest request;
  /** Ends the wait for the next message. */
  private Deadline deadline;
  /** The streams that were left since the last new cursor. Each doubles the tolerated silence. */
  private int doublingCount;

  FeedReader(GatewayPool gateways, Supplier<Deadline> deadlines, FeedOptions options,
      FeedConsumer consumer) {
    this.gateways = gateways;
    this.deadlines = deadlines;
    this.consumer = consumer;
    request = options.request;
    deadline = deadlines.get();
  }

  void readFeed() {
    for (Gateway gateway = null; ; ) {
      gateway = gateways.selectGateway(0, gateway);
      try {
        readStream(gateway);
        return;
      } catch (CallFailure failure) {
        throwIfFinal(failure);
      } finally {
        consumer.discardStagedEvents();
      }
    }
  }

  private void throwIfFinal(CallFailure failure) {
    switch (failure.getCode()) {
      case NOT_FOUND -> throw new FeedException(FeedException.Reason.NOT_FOUND, failure);
      case OUT_OF_RANGE -> throw new FeedException(FeedException.Reason.EXPIRED, failure);
      case DATA_LOSS -> throw new FeedException(FeedException.Reason.INTERRUPTED, failure);
      default -> {
        Duration delay = Duration.ofMillis(POLL_INTERVAL_MILLIS);
        if (failure.isFinal() || gateways.isClosed()
            || !new Backoff(deadline).waitForNextAttempt(delay)) {
          throw failure.convertForRead();
        }
      }
    }
  }

  private void readStream(Gateway gateway) throws CallFailure {
    // It holds responses, followed by the stream's Status.
    BlockingQueue<Object> received = new LinkedBlockingQueue<>();
    ClientCall<ReadFeedRequest, ReadFeedResponse> call =
        GrpcCalls.newCall(gateway.channel, GatewayGrpc.getReadFeedMethod(), null);
    call.start(new ClientCall.Listener<>() {
      @Override
      public void onMessage(ReadFeedResponse response) {
        received.add(response);
      }

      @Override
      public void onClose(Status status, Metadata trailers) {
        received.add(status);
      }
    }, new Metadata());
    try {
      call.sendMessage(request);
      call.halfClose();
      for (boolean isFirst = true; ; isFirst = false) {
        call.request(1);
        ReadFeedResponse response = waitForResponse(received, gateway);
        if (response == null || !deliverResponse(response, isFirst)) {
          return;
        }
      }
    } finally {
      call.cancel("the client has stopped reading", null);
    }
  }

  /** Returns null at the regular end of the stream. */
  private ReadFeedResponse waitForResponse(BlockingQueue<Object> received, Gateway gateway)
      throws CallFailure {
    long startTime = System.nanoTime();
    while (!deadline.isExpired()) {
      Object next;
      try {
        next = received.poll(Math.min(POLL_INTERVAL_MILLIS << doublingCount,
            deadline.timeRemaining(TimeUnit.MILLISECONDS)), TimeUnit.MILLISECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new CallFailure(Status.CANCELLED, "the thread was interrupted");
      }
      if (next == null) {
        if (gateways.checkWait(gateway, startTime, doublingCount)) {
          doublingCount = Math.min(doublingCount + 1, GatewayPool.MAX_DOUBLING_COUNT);
          break;
        }
      } else if (next instanceof Status status && !status.isOk()) {
        throw CallFailure.fromGrpcError(status.asException());
      } else {
        return next instanceof ReadFeedResponse response ? response : null;
      }
    }
    throw new CallFailure(
        Status.DEADLINE_EXCEEDED, "the feed makes no progress on gateway " + gateway.address);
  }

  private boolean deliverResponse(ReadFeedResponse response, boolean isFirst) {
    response.getEventsList().forEach(event -> consumer.stageEvent(FeedEvent.fromMessage(event)));
    String cursor = response.getCursor();
    // A new stream first repeats its cursor, which is no progress. A later repetition is the
    // heartbeat of a feed that has caught up.
    if (!isFirst || cursor.isEmpty() || !cursor.equals(request.getCursor())) {
      if (!cursor.isEmpty() && !consumer.commitCursor(cursor, response.getResolvedTimestamp())) {
        return false;
      }
      if (!cursor.isEmpty()) {
        request = request.toBuilder().setCursor(cursor).build();
        doublingCount = 0;
      }
      deadline = deadlines.get();
    }
    return true;
  }
}
