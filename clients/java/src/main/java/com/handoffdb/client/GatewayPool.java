package com.handoffdb.client;

import io.grpc.ManagedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;

/** The gateways of a client, and the choice among them. It is thread-safe. */
final class GatewayPool implements AutoCloseable {
  static final int MAX_DOUBLING_COUNT = 16;
  private static final long MAINTENANCE_INTERVAL_MILLIS = 500;
  private static final long CONNECT_TIMEOUT_SECONDS = 30;

  private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
      1, GatewayPool::newDaemonThread, new ThreadPoolExecutor.DiscardPolicy());
  private final List<Gateway> gateways = new ArrayList<>();

  private GatewayPool() {}

  private static Thread newDaemonThread(Runnable task) {
    Thread thread = new Thread(task, "handoffdb-sender");
    thread.setDaemon(true);
    return thread;
  }

  /** Returns once a gateway has answered, and throws once all have failed. */
  static GatewayPool connect(ClientConfig config) {
    GatewayPool pool = new GatewayPool();
    try {
      for (String address : config.gateways) {
        ManagedChannel channel = Channels.newBuilder(address, config).build();
        pool.gateways.add(new Gateway(address, channel, pool.executor));
      }
      pool.waitForFirstGateway();
    } catch (RuntimeException e) {
      pool.close();
      throw e;
    }
    pool.executor.scheduleWithFixedDelay(() -> pool.gateways.forEach(Gateway::maintainConnection),
        0, MAINTENANCE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return pool;
  }

  private void waitForFirstGateway() {
    CompletableFuture<Boolean> isConnected = new CompletableFuture<>();
    AtomicInteger failureCount = new AtomicInteger();
    for (Gateway gateway : gateways) {
      gateway.getStream().getOpening().thenRun(() -> {
        if (gateway.getStream().isOpen()) {
          isConnected.complete(true);
        } else if (failureCount.incrementAndGet() == gateways.size()) {
          isConnected.complete(false);
        }
      });
    }
    if (!isConnected.completeOnTimeout(false, CONNECT_TIMEOUT_SECONDS, TimeUnit.SECONDS).join()) {
      String reasons = gateways.stream()
          .map(gateway -> gateway.address + ": "
              + Objects.requireNonNullElse(gateway.getStream().getEndReason(), "no response"))
          .collect(Collectors.joining("; "));
      throw new UnavailableException("cannot connect to any gateway: " + reasons, null);
    }
  }

  /**
   * Returns the gateway of the node {@code leaderNodeId} if it is serving, and otherwise a random
   * one of the healthiest. {@code failed}, which may be null, is chosen only if no other answers.
   */
  Gateway selectGateway(long leaderNodeId, Gateway failed) {
    Gateway best = null;
    Gateway.Health bestHealth = null;
    int firstIndex = ThreadLocalRandom.current().nextInt(gateways.size());
    for (int offset = 0; offset < gateways.size(); offset++) {
      Gateway gateway = gateways.get((firstIndex + offset) % gateways.size());
      boolean isLeader = leaderNodeId != 0 && gateway.getStream().getNodeId() == leaderNodeId;
      if (gateway == failed || bestHealth == Gateway.Health.SERVING && !isLeader) {
        continue;
      }
      Gateway.Health health = gateway.getHealth();
      if (isLeader && health == Gateway.Health.SERVING) {
        return gateway;
      }
      if (best == null || health.compareTo(bestHealth) < 0) {
        best = gateway;
        bestHealth = health;
      }
    }
    boolean prefersFailed = failed != null && (best == null
        || !bestHealth.isResponsive() && failed.getHealth().compareTo(bestHealth) <= 0);
    return prefersFailed ? failed : best;
  }

  /**
   * Checks the health of a gateway that has left a call without an answer since the monotonic
   * {@code progressTime}. Reports whether the call, which has already moved {@code doublingCount}
   * times, must move to another.
   */
  boolean checkWait(Gateway gateway, long progressTime, int doublingCount) {
    gateway.probe.checkIfIdle();
    boolean isOverdue =
        System.nanoTime() - progressTime > Gateway.ANSWER_TIMEOUT_NANOS << doublingCount;
    if (isOverdue) {
      gateway.markDegraded();
    }
    return (isOverdue || !gateway.getHealth().isResponsive()) && hasAlternative(gateway);
  }

  /** Reports whether a gateway other than {@code current} answers. */
  private boolean hasAlternative(Gateway current) {
    return gateways.stream()
        .anyMatch(gateway -> gateway != current && gateway.getHealth().isResponsive());
  }

  /** Runs {@code task}, which must not block, unless the pool is closed before. */
  void scheduleTask(Runnable task, long delayMillis) {
    executor.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  boolean isClosed() {
    return executor.isShutdown();
  }

  @Override
  public void close() {
    executor.shutdownNow();
    gateways.forEach(gateway -> gateway.connection.shutdownNow());
  }
}
