package com.handoffdb.client;

import com.google.protobuf.Message;
import handoffdb.gateway.v1.GatewayOuterClass.Call;
import handoffdb.gateway.v1.GatewayOuterClass.Derivation;
import handoffdb.gateway.v1.GatewayOuterClass.Result;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A request of a unary method. It travels in the gateway's Batch stream unless it is large. */
final class UnaryRequest<Q extends Message, R> implements Request<R> {
  /** gRPC would refuse a larger message with a code that is no definite answer. */
  private static final int MAX_MESSAGE_BYTES = 4 << 20;

  private final MethodDescriptor<Q, R> method;
  private final Q message;
  private final Route route;
  private final Derivation derivation;

  /** Creates a request. {@code route} may be null, and so must a large one's {@code derivation}. */
  UnaryRequest(MethodDescriptor<Q, R> method, Q message, Route route, Derivation derivation) {
    this.method = method;
    this.message = message;
    this.route = route;
    this.derivation = derivation;
  }

  UnaryRequest(MethodDescriptor<Q, R> method, Q message) {
    this(method, message, null, null);
  }

  static boolean isLarge(Message message) {
    return message.getSerializedSize() > BatchStream.MAX_REQUEST_BYTES;
  }

  @Override
  public long getLeaderNodeId() {
    return route == null ? 0 : route.getLeaderNodeId();
  }

  @Override
  public CompletableFuture<R> sendCopy(Gateway gateway, Deadline deadline) {
    if (message.getSerializedSize() > MAX_MESSAGE_BYTES) {
      return CompletableFuture.failedFuture(new CallFailure(Status.INVALID_ARGUMENT,
          "request has " + message.getSerializedSize() + " bytes, expected at most "
              + MAX_MESSAGE_BYTES));
    }
    if (derivation == null && isLarge(message)) {
      return mapFuture(GrpcCalls.startCall(gateway.channel, method, message, deadline),
          responses -> CompletableFuture.completedFuture(responses.get(0)));
    }
    Call.Builder call = Call.newBuilder()
        .setMethod(method.getBareMethodName())
        .setRequest(message.toByteString())
        .setTimeoutMs((int) Math.max(deadline.timeRemaining(TimeUnit.MILLISECONDS), 1));
    if (derivation != null) {
      call.setDerivation(derivation);
    }
    if (route != null) {
      call.setPartitionId(route.partition.getId());
    }
    return mapFuture(gateway.getStream().startCall(call), this::decodeResult);
  }

  private CompletableFuture<R> decodeResult(Result result) {
    if (result.getCode() != 0) {
      return CompletableFuture.failedFuture(CallFailure.fromResult(result));
    }
    if (route != null) {
      route.observeResult(result);
    }
    return CompletableFuture.completedFuture(method.parseResponse(result.getResponse().newInput()));
  }

  /** Is {@code thenCompose}, and passes a cancellation on to {@code source}. */
  private <T> CompletableFuture<R> mapFuture(
      CompletableFuture<T> source, Function<T, CompletableFuture<R>> convert) {
    CompletableFuture<R> mapped = source.thenCompose(convert);
    mapped.whenComplete((response, error) -> source.cancel(false));
    return mapped;
  }
}
