package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass;
import handoffdb.gateway.v1.GatewayOuterClass.CloseSnapshotRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ReadSnapshotRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ReadSnapshotResponse;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * A read-only view of a key range at one instant. It takes no locks, survives the failure of
 * gateways and leaders, and is thread-safe. Close it promptly, since the partitions of its range
 * retain overwritten rows meanwhile. After its timeout, reads throw {@link
 * SnapshotExpiredException}.
 */
public final class Snapshot implements AutoCloseable {
  private final HandoffClient client;
  private final ByteString token;
  private final long timestamp;
  private final Duration lifetime;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  Snapshot(HandoffClient client, ByteString token, long timestamp, Duration lifetime) {
    this.lifetime = lifetime;
    this.timestamp = timestamp;
    this.client = client;
    this.token = token;
  }

  /** Reads {@code key}, which must be inside the snapshot's range. */
  public Optional<ByteString> get(ByteString key) {
    return readPage(ReadSnapshotRequest.newBuilder().setKey(key)).rows().stream()
        .findFirst()
        .map(GatewayOuterClass.Row::getValue);
  }

  /**
   * Returns the rows of {@code range}, which must be inside the snapshot's range, in key order. The
   * stream fetches them a page at a time.
   */
  public Stream<Row> scan(KeyRange range) {
    return streamRows(range, false);
  }

  /** Returns the rows like {@link #scan}, in descending key order. */
  public Stream<Row> scanReverse(KeyRange range) {
    return streamRows(range, true);
  }

  /** Returns the highest {@link Transaction#getCommitTimestamp} that the snapshot includes. */
  public long getTimestamp() {
    return timestamp;
  }

  private Stream<Row> streamRows(KeyRange range, boolean isReversed) {
    return Pages.streamRows(
        range, isReversed, bounds -> readPage(ReadSnapshotRequest.newBuilder().setRange(bounds)));
  }

  private Pages.Page readPage(ReadSnapshotRequest.Builder request) {
    if (isClosed.get()) {
      throw new IllegalStateException("the snapshot is closed");
    }
    ReadSnapshotResponse response = client.executeRead(new UnaryRequest<>(
        GatewayGrpc.getReadSnapshotMethod(), request.setSnapshotToken(token).build()));
    return new Pages.Page(response.getRowsList(), response.getResumeKey());
  }

  /** Releases the snapshot. It waits for at most a second, and never throws. */
  @Override
  public void close() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    var request = CloseSnapshotRequest.newBuilder().setSnapshotToken(token).build();
    client.getReleaser()
        .sendRelease(new UnaryRequest<>(GatewayGrpc.getCloseSnapshotMethod(), request), lifetime);
  }
}
