package com.handoffdb.client;

import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass.BatchRequest;
import handoffdb.gateway.v1.GatewayOuterClass.BatchResponse;
import handoffdb.gateway.v1.GatewayOuterClass.Call;
import handoffdb.gateway.v1.GatewayOuterClass.Result;
import io.grpc.Channel;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** One Batch stream, which coalesces the calls of many threads. It is thread-safe. */
final class BatchStream implements StreamObserver<BatchResponse> {
  /** A message ends with the call that reaches this size, and so stays below 64 KiB. */
  static final int MAX_REQUEST_BYTES = 16 << 10;
  private static final int MAX_CALLS_PER_MESSAGE = 1024;

  private final Executor sender;
  /** Each element has one call or one cancellation. */
  private final Queue<BatchRequest> outbox = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isFlushScheduled = new AtomicBoolean();
  private final Map<Long, CompletableFuture<Result>> pending = new ConcurrentHashMap<>();
  private final AtomicLong lastCallId = new AtomicLong();
  private final CompletableFuture<Void> opening = new CompletableFuture<>();
  private StreamObserver<BatchRequest> requests;
  private volatile long nodeId;
  /** Why the stream has ended, or null. */
  private volatile String endReason;

  private BatchStream(Executor sender) {
    this.sender = sender;
  }

  /** Starts a stream. {@code sender} must have a single thread. */
  static BatchStream open(Channel channel, Executor sender) {
    BatchStream stream = new BatchStream(sender);
    // The stream must outlive the gRPC context of the application's thread.
    Context.ROOT.run(() -> stream.requests = GatewayGrpc.newStub(channel).batch(stream));
    return stream;
  }

  /** Returns a future that completes with the first message or with the end of the stream. */
  CompletableFuture<Void> getOpening() {
    return opening;
  }

  boolean isOpen() {
    return opening.isDone() && endReason == null;
  }

  String getEndReason() {
    return endReason;
  }

  long getNodeId() {
    return nodeId;
  }

  /** Sends a call, which cancelling the returned future cancels on the gateway. */
  CompletableFuture<Result> startCall(Call.Builder call) {
    long id = lastCallId.incrementAndGet();
    CompletableFuture<Result> result = new CompletableFuture<>();
    pending.put(id, result);
    if (endReason != null) {
      failPendingCalls();
      return result;
    }
    enqueueElement(BatchRequest.newBuilder().addCalls(call.setId(id)).build());
    result.whenComplete((value, error) -> {
      if (pending.remove(id) != null && result.isCancelled()) {
        enqueueElement(BatchRequest.newBuilder().addCancelledIds(id).build());
      }
    });
    return result;
  }

  private void enqueueElement(BatchRequest element) {
    outbox.add(element);
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!outbox.isEmpty() && !isFlushScheduled.getAndSet(true)) {
      sender.execute(this::flushOutbox);
    }
  }

  /** Sends one message, so that the streams of all gateways take turns on the sender. */
  private void flushOutbox() {
    BatchRequest.Builder message = BatchRequest.newBuilder();
    int byteCount = 0;
    while (!outbox.isEmpty() && byteCount < MAX_REQUEST_BYTES
        && message.getCallsCount() < MAX_CALLS_PER_MESSAGE) {
      BatchRequest element = outbox.remove();
      message.mergeFrom(element);
      byteCount += element.getSerializedSize();
    }
    requests.onNext(message.build());
    isFlushScheduled.set(false);
    scheduleFlush();
  }

  @Override
  public void onNext(BatchResponse message) {
    if (!opening.isDone()) {
      nodeId = message.getNodeId();
      opening.complete(null);
    }
    for (Result result : message.getResultsList()) {
      CompletableFuture<Result> future = pending.get(result.getId());
      if (future != null) {
        future.complete(result);
      }
    }
  }

  @Override
  public void onError(Throwable error) {
    CallFailure failure = CallFailure.fromGrpcError(error);
    endStream(failure.getCode() == Status.Code.UNIMPLEMENTED
        ? "the gateway lacks the call Batch; upgrade its node"
        : failure.getMessage());
  }

  @Override
  public void onCompleted() {
    endStream("the gateway has ended the stream");
  }

  private void endStream(String reason) {
    endReason = reason;
    opening.complete(null);
    failPendingCalls();
  }

  /** The status of a stream says nothing about the outcomes of its calls. */
  private void failPendingCalls() {
    for (CompletableFuture<Result> future : pending.values()) {
      future.completeExceptionally(new CallFailure(Status.UNAVAILABLE, endReason));
    }
  }
}
