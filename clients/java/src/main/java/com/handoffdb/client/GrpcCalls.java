package com.handoffdb.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes gRPC calls outside a Batch stream. */
final class GrpcCalls {
  /**
   * The responses of a call that may have many.
   *
   * @param <R> the type of each response
   */
  static final class ResponseFuture<R> extends CompletableFuture<List<R>> {
    private volatile long progressTime = System.nanoTime();

    /** Returns the monotonic time of the latest response, or else of the call's start. */
    long getProgressTime() {
      return progressTime;
    }
  }

  private GrpcCalls() {}

  /** Returns a call that has not started. {@code deadline} may be null. */
  static <Q, R> ClientCall<Q, R> newCall(
      Channel channel, MethodDescriptor<Q, R> method, Deadline deadline) {
    // Like a batched call, this one must not end with the gRPC context of the application's thread.
    Context previous = Context.ROOT.attach();
    try {
      return channel.newCall(method, CallOptions.DEFAULT.withDeadline(deadline));
    } finally {
      Context.ROOT.detach(previous);
    }
  }

  /**
   * Returns a future of all responses, or of a {@link CallFailure}. Cancelling it cancels the call.
   */
  static <Q, R> CompletableFuture<List<R>> startCall(
      Channel channel, MethodDescriptor<Q, R> method, Q request, Deadline deadline) {
    ClientCall<Q, R> call = newCall(channel, method, deadline);
    ResponseFuture<R> future = new ResponseFuture<>();
    ClientCalls.asyncServerStreamingCall(call, request, new StreamObserver<R>() {
      private final List<R> responses = new ArrayList<>();

      @Override
      public void onNext(R response) {
        responses.add(response);
        future.progressTime = System.nanoTime();
      }

      @Override
      public void onError(Throwable error) {
        future.completeExceptionally(CallFailure.fromGrpcError(error));
      }

      @Override
      public void onCompleted() {
        future.complete(responses);
      }
    });
    future.whenComplete((responses, error) -> {
      if (future.isCancelled()) {
        call.cancel("the client has abandoned the call", null);
      }
    });
    return future;
  }
}
