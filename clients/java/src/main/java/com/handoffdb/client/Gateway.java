package com.handoffdb.client;

import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** The connection to one gateway, and its health. It is thread-safe. */
final class Gateway {
  /** The states of a gateway, from the most to the least preferred. */
  enum Health {
    SERVING,
    /** It answers, but is drained or has recently left a call unanswered. */
    DEGRADED,
    SILENT,
    DISCONNECTED;

    boolean isResponsive() {
      return this == SERVING || this == DEGRADED;
    }
  }

  /** The wait for a gateway that passes its health checks. It exceeds a failover. */
  static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long DEGRADATION_NANOS = TimeUnit.SECONDS.toNanos(10);

  final String address;
  final ManagedChannel connection;
  /** The connection, with the answers reported to the probe. */
  final Channel channel;
  final HealthProbe probe;
  private final Executor sender;
  private volatile BatchStream stream;
  private volatile long degradationEndTime = System.nanoTime();
  /** When the first call that has timed out since the last answer was sent, or null. */
  private volatile Long unansweredTime;

  Gateway(String address, ManagedChannel connection, Executor sender) {
    this.address = address;
    this.connection = connection;
    this.sender = sender;
    probe = new HealthProbe(connection);
    channel = ClientInterceptors.intercept(connection, probe);
    stream = BatchStream.open(channel, sender);
  }

  BatchStream getStream() {
    return stream;
  }

  Health getHealth() {
    if (!stream.isOpen()) {
      return Health.DISCONNECTED;
    }
    if (probe.isSilent()) {
      return Health.SILENT;
    }
    boolean isDegraded = !probe.isServing() || System.nanoTime() - degradationEndTime < 0;
    return isDegraded ? Health.DEGRADED : Health.SERVING;
  }

  /** Records an unanswered call. A node that is cut off from its peers passes health checks. */
  void markDegraded() {
    degradationEndTime = System.nanoTime() + DEGRADATION_NANOS;
  }

  void recordAnswer() {
    if (unansweredTime != null) {
      unansweredTime = null;
    }
  }

  /** Lets successive calls with short timeouts degrade the gateway as one long call would. */
  void recordTimeout(long sendTime) {
    Long firstTime = unansweredTime;
    if (firstTime == null) {
      unansweredTime = sendTime;
    } else if (System.nanoTime() - firstTime > ANSWER_TIMEOUT_NANOS) {
      markDegraded();
    }
  }

  /** Replaces a stream that has ended, or checks the health. One thread calls it periodically. */
  void maintainConnection() {
    if (stream.getEndReason() != null) {
      connection.resetConnectBackoff();
      stream = BatchStream.open(channel, sender);
    } else if (stream.isOpen()) {
      probe.checkIfDue();
    }
  }
}
