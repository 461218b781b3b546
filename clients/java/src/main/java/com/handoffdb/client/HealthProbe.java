package com.handoffdb.client;

import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientStreamTracer;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import java.util.concurrent.TimeUnit;

/** Tells a silent gateway from one whose calls only wait, by health checks. It is thread-safe. */
final class HealthProbe implements ClientInterceptor {
  /** The two well-known types have the encoding of grpc.health.v1, which spares a dependency. */
  private static final MethodDescriptor<Empty, Int32Value> CHECK_METHOD =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Empty.getDefaultInstance()),
              ProtoUtils.marshaller(Int32Value.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("grpc.health.v1.Health/Check")
          .build();
  private static final int SERVING = 1;
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  /** The silence after which a waiting call causes a check. */
  private static final long SUSPICION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  /** The time, beyond two round trips, after which an unanswered check means silence. */
  private static final long SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long CHECK_TIMEOUT_SECONDS = 60;

  private final Channel channel;
  private volatile long messageTime = System.nanoTime();
  private volatile long checkTime = System.nanoTime() - CHECK_INTERVAL_NANOS;
  private volatile long minRoundTripNanos;
  private volatile boolean isChecking;
  private volatile boolean isServing = true;

  HealthProbe(Channel channel) {
    this.channel = channel;
  }

  /** Counts every byte of any call's answer as a sign of life, since checks queue behind them. */
  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return next.newCall(method, options.withStreamTracerFactory(new ClientStreamTracer.Factory() {
      @Override
      public ClientStreamTracer newClientStreamTracer(
          ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
          @Override
          public void inboundWireSize(long byteCount) {
            messageTime = System.nanoTime();
          }
        };
      }
    }));
  }

  boolean isServing() {
    return isServing;
  }

  boolean isSilent() {
    return isChecking && getIdleNanos() > SILENCE_NANOS + 2 * minRoundTripNanos;
  }

  private long getIdleNanos() {
    long now = System.nanoTime();
    return Math.min(now - checkTime, now - messageTime);
  }

  void checkIfDue() {
    if (System.nanoTime() - checkTime >= CHECK_INTERVAL_NANOS) {
      startCheck();
    }
  }

  /** Is called repeatedly for each call that waits for the gateway. */
  void checkIfIdle() {
    if (getIdleNanos() >= SUSPICION_NANOS) {
      startCheck();
    }
  }

  private synchronized void startCheck() {
    if (isChecking) {
      return;
    }
    checkTime = System.nanoTime();
    isChecking = true;
    Deadline deadline = Deadline.after(CHECK_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    GrpcCalls.startCall(channel, CHECK_METHOD, Empty.getDefaultInstance(), deadline)
        .whenComplete((responses, error) -> {
          long roundTripNanos = System.nanoTime() - checkTime;
          if (error == null && (minRoundTripNanos == 0 || roundTripNanos < minRoundTripNanos)) {
            minRoundTripNanos = roundTripNanos;
          }
          isServing = error == null && responses.contains(Int32Value.of(SERVING));
          isChecking = false;
        });
  }
}
