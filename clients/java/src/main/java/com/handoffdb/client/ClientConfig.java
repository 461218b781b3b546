package com.handoffdb.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** How to reach a cluster. It is immutable: each {@code with} method returns a copy. */
public final class ClientConfig {
  private static final Duration MAX_TIMEOUT = Duration.ofHours(24);

  final List<String> gateways;
  /** Null for plaintext. */
  final Path certsDirectory;
  /** Null to accept any cluster. */
  final String clusterIdentity;
  final Duration transactionTimeout;
  final Priority priority;

  private ClientConfig(
      List<String> gateways, Path certsDirectory, String clusterIdentity, Duration timeout,
      Priority priority) {
    this.gateways = gateways;
    this.certsDirectory = certsDirectory;
    this.clusterIdentity = clusterIdentity;
    transactionTimeout = timeout;
    this.priority = priority;
  }

  /** Returns the defaults for {@code gateways}, each a HOST:PORT. List those of all nodes. */
  public static ClientConfig forGateways(List<String> gateways) {
    if (gateways.isEmpty()) {
      throw new IllegalArgumentException("gateways is empty, expected at least one HOST:PORT");
    }
    return new ClientConfig(
        gateways.stream().map(String::strip).distinct().toList(), null, null,
        Duration.ofSeconds(10), Priority.NORMAL);
  }

  /** Enables mutual TLS with the files ca.crt, tls.crt and tls.key of {@code directory}. */
  public ClientConfig withCertsDirectory(Path directory) {
    return new ClientConfig(
        gateways, Objects.requireNonNull(directory), clusterIdentity, transactionTimeout, priority);
  }

  /** Refuses the gateways of any cluster but that with {@code identity}. */
  public ClientConfig withClusterIdentity(String identity) {
    return new ClientConfig(
        gateways, certsDirectory, Objects.requireNonNull(identity), transactionTimeout, priority);
  }

  /**
   * Sets the time from a transaction's first statement until it aborts, by default 10 seconds. It
   * is also how long the locks of a crashed client remain.
   */
  public ClientConfig withTransactionTimeout(Duration timeout) {
    return new ClientConfig(
        gateways, certsDirectory, clusterIdentity, validateTimeout(timeout), priority);
  }

  /** Sets the priority of all calls. Give payrolls, scans and bulk deletes a BATCH client. */
  public ClientConfig withPriority(Priority priority) {
    return new ClientConfig(
        gateways, certsDirectory, clusterIdentity, transactionTimeout,
        Objects.requireNonNull(priority));
  }

  static Duration validateTimeout(Duration timeout) {
    if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException("timeout is " + timeout + ", expected 1 ms to 24 hours");
    }
    return timeout;
  }
}
