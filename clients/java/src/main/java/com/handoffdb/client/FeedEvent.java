package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass;
import java.util.List;

/**
 * The changes of one commit in a reader's range, or rows of an initial scan.
 *
 * @param transactionId empty for rows of an initial scan, which are puts
 * @param timestamp in Unix nanoseconds, as from {@link Transaction#getCommitTimestamp}
 * @param changes at most one for each key
 * @param isPartial whether the next event continues the transaction, as it does above 1 MiB
 */
public record FeedEvent(
    String transactionId, long timestamp, List<Change> changes, boolean isPartial) {
  /** What a change does to its key. */
  public enum Kind { PUT, DELETE, ADD }

  /**
   * One effect of a transaction.
   *
   * @param kind the effect
   * @param key the changed key
   * @param value that of a put
   * @param delta that of an add
   */
  public record Change(Kind kind, ByteString key, ByteString value, long delta) {}

  static FeedEvent fromMessage(GatewayOuterClass.FeedEvent event) {
    List<Change> changes = event.getChangesList().stream()
        .map(change -> new Change(Kind.valueOf(change.getKind().name()),
            change.getKey(), change.getValue(), change.getDelta()))
        .toList();
    return new FeedEvent(
        event.getTransactionId(), event.getTimestamp(), changes, event.getPartial());
  }
}
