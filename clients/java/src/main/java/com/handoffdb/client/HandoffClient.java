package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass.GetRequest;
import handoffdb.gateway.v1.GatewayOuterClass.GetResponse;
import handoffdb.gateway.v1.GatewayOuterClass.GetStatusRequest;
import handoffdb.gateway.v1.GatewayOuterClass.GetStatusResponse;
import handoffdb.gateway.v1.GatewayOuterClass.OpenSnapshotRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ScanRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ScanResponse;
import io.grpc.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * A connection to a cluster. Create one per process: it is thread-safe, and coalesces the calls of
 * all threads. Each method blocks for at most 30 seconds, or as set by {@link #withTimeout}.
 */
public final class HandoffClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private final GatewayPool gateways;
  private final GatewayTransaction.Environment environment;
  private final Duration timeout;

  private HandoffClient(
      GatewayPool gateways, GatewayTransaction.Environment environment, Duration timeout) {
    this.gateways = gateways;
    this.environment = environment;
    this.timeout = timeout;
  }

  /**
   * Returns once one gateway has answered. The others are connected in the background.
   *
   * @throws UnavailableException if every gateway has failed
   */
  public static HandoffClient connect(ClientConfig config) {
    GatewayPool gateways = GatewayPool.connect(config);
    CallExecutor executor = new CallExecutor(gateways);
    var environment = new GatewayTransaction.Environment(
        executor, new Releaser(gateways, executor), new RouteCache(), config.transactionTimeout);
    return new HandoffClient(gateways, environment, DEFAULT_TIMEOUT);
  }

  /** Returns a view with another timeout. It shares the connections, so closing it closes both. */
  public HandoffClient withTimeout(Duration timeout) {
    return new HandoffClient(gateways, environment, ClientConfig.validateTimeout(timeout));
  }

  /**
   * Calls {@code body} in a transaction, commits it and returns the result of {@code body}. If
   * {@code body} throws, the transaction is rolled back.
   *
   * <p>After a {@link RetryableException} it calls {@code body} again, while the timeout leaves
   * time. A rerun keeps the age of the first attempt, so it eventually wins every lock conflict. A
   * transaction that may have committed is never rerun.
   *
   * @throws OutcomeUnknownException if the transaction may have committed, even if {@code body}
   *     has caught that exception
   */
  public <T, E extends Exception> T runTransaction(TransactionBody<T, E> body) throws E {
    long startTime = System.nanoTime();
    Deadline deadline = newDeadline();
    Backoff backoff = new Backoff(deadline);
    while (true) {
      Transaction transaction =
          new Transaction(new TransactionDriver(environment, () -> deadline, startTime));
      try (transaction) {
        T result = body.run(transaction);
        if (!transaction.isCommitted()) {
          transaction.commit();
        }
        return result;
      } catch (Exception e) {
        // The transaction's own state decides: body may throw the exception of another one.
        RuntimeException endCause = transaction.getEndCause();
        if (endCause instanceof OutcomeUnknownException && endCause != e) {
          endCause.addSuppressed(e);
          throw endCause;
        }
        if (!(endCause instanceof RetryableException retryable) || retryable.isDiskFull
            || !backoff.waitForNextAttempt(retryable.getRetryAfter())) {
          throw e;
        }
      }
    }
  }

  /** Starts a transaction that the caller must commit or close. Each call has its own timeout. */
  public Transaction beginTransaction() {
    return new Transaction(
        new TransactionDriver(environment, this::newDeadline, System.nanoTime()));
  }

  /** Commits like {@link #apply(List)}. */
  public long apply(Operation... operations) {
    return apply(List.of(operations));
  }

  /**
   * Commits {@code operations} atomically, in one call. It reruns like {@link #runTransaction}.
   *
   * @return what {@link Transaction#getCommitTimestamp} does
   */
  public long apply(List<Operation> operations) {
    return runTransaction(transaction -> {
      transaction.commit(operations);
      return transaction.getCommitTimestamp();
    });
  }

  /** Returns the latest committed value of {@code key}. It is linearizable, and takes no lock. */
  public Optional<ByteString> get(ByteString key) {
    GetResponse response = executeRead(new UnaryRequest<>(GatewayGrpc.getGetMethod(),
        GetRequest.newBuilder().setKey(key).build(), environment.routes().findRoute(key), null));
    return response.getFound() ? Optional.of(response.getValue()) : Optional.empty();
  }

  /**
   * Returns the first {@code limit} rows of {@code range} as of one instant, without locks. For a
   * range that does not fit in memory, use {@link #openSnapshot}.
   */
  public List<Row> scan(KeyRange range, int limit) {
    return listRows(range, limit, false);
  }

  /** Returns the last {@code limit} rows like {@link #scan}, in descending key order. */
  public List<Row> scanReverse(KeyRange range, int limit) {
    return listRows(range, limit, true);
  }

  private List<Row> listRows(KeyRange range, int limit, boolean isReversed) {
    if (limit < 1) {
      throw new IllegalArgumentException("limit is " + limit + ", expected at least 1");
    }
    ScanRequest request =
        ScanRequest.newBuilder().setRange(range.toMessage(limit, isReversed)).build();
    List<ScanResponse> pages = executeRead((gateway, deadline) ->
        GrpcCalls.startCall(gateway.channel, GatewayGrpc.getScanMethod(), request, deadline));
    return pages.stream()
        .flatMap(page -> page.getRowsList().stream())
        .map(Row::fromMessage)
        .toList();
  }

  /**
   * Returns a view of {@code range} that includes every commit acknowledged before the call, and
   * none that begins after it has returned. It expires after {@code lifetime}, at most 24 hours.
   */
  public Snapshot openSnapshot(KeyRange range, Duration lifetime) {
    int timeoutMs = (int) ClientConfig.validateTimeout(lifetime).toMillis();
    return openSnapshot(range, OpenSnapshotRequest.newBuilder().setTimeoutMs(timeoutMs));
  }

  /**
   * Returns a view of {@code range} in a snapshot of {@code handoffdb snapshot create}. Closing the
   * view does not delete that snapshot.
   *
   * @throws SnapshotExpiredException if no complete snapshot has that name
   * @throws InvalidRequestException if the snapshot's time is after the call's deadline
   */
  public Snapshot openNamedSnapshot(String name, KeyRange range) {
    if (name.isEmpty()) {
      throw new IllegalArgumentException("snapshot name is empty");
    }
    try {
      return openSnapshot(range, OpenSnapshotRequest.newBuilder().setName(name));
    } catch (AbortedException notFound) {
      throw new SnapshotExpiredException((CallFailure) notFound.getCause());
    }
  }

  private Snapshot openSnapshot(KeyRange range, OpenSnapshotRequest.Builder builder) {
    OpenSnapshotRequest request = builder.setStart(range.start()).setEnd(range.end()).build();
    var response = executeRead(new UnaryRequest<>(GatewayGrpc.getOpenSnapshotMethod(), request));
    return new Snapshot(this, response.getSnapshotToken(), response.getTimestamp(),
        Duration.ofMillis(request.getTimeoutMs()));
  }

  /**
   * Passes the commits of a change feed to {@code consumer} in timestamp order, and waits for
   * further ones. It continues on another gateway by itself.
   *
   * @throws FeedException if the feed cannot continue without a gap
   * @throws UnavailableException if the feed makes no progress within the timeout
   */
  public void readFeed(FeedOptions options, FeedConsumer consumer) {
    new FeedReader(gateways, this::newDeadline, options, consumer).readFeed();
  }

  /** Returns a final status. It aborts an undecided transaction, so no late commit can follow. */
  public TransactionStatus getStatus(String transactionId) {
    return TransactionStatus.fromMessage(queryStatus(transactionId, false).getStatus());
  }

  /** Returns the status like {@link #getStatus}, but does not abort an undecided transaction. */
  public TransactionStatus inspectStatus(String transactionId) {
    return TransactionStatus.fromMessage(queryStatus(transactionId, true).getStatus());
  }

  /**
   * Returns what {@link Transaction#getCommitTimestamp} does, for a transaction with writes whose
   * status is {@code COMMITTED}. It is empty for any other status, and aborts nothing.
   */
  public OptionalLong getCommitTimestamp(String transactionId) {
    long timestamp = queryStatus(transactionId, true).getTimestamp();
    return timestamp == 0 ? OptionalLong.empty() : OptionalLong.of(timestamp);
  }

  private GetStatusResponse queryStatus(String transactionId, boolean inspect) {
    GetStatusRequest request =
        GetStatusRequest.newBuilder().setTransactionId(transactionId).setInspect(inspect).build();
    return executeRead(new UnaryRequest<>(GatewayGrpc.getGetStatusMethod(), request));
  }

  /** Closes the connections. Calls in progress fail, and open transactions time out. */
  @Override
  public void close() {
    gateways.close();
  }

  <R> R executeRead(Request<R> request) {
    try {
      return environment.executor().executeRequest(request, newDeadline());
    } catch (CallFailure failure) {
      throw failure.convertForRead();
    }
  }

  Releaser getReleaser() {
    return environment.releaser();
  }

  private Deadline newDeadline() {
    if (gateways.isClosed()) {
      throw new UnavailableException("the client is closed", null);
    }
    return Deadline.after(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }
}
