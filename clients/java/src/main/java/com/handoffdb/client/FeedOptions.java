package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass.ReadFeedRequest;

/** Selects a part of a change feed. It is immutable. */
public final class FeedOptions {
  final ReadFeedRequest request;

  private FeedOptions(ReadFeedRequest.Builder request) {
    this.request = request.build();
  }

  /** Returns the options that read all of the feed {@code name}, from its creation on. */
  public static FeedOptions of(String name) {
    return new FeedOptions(ReadFeedRequest.newBuilder().setName(name));
  }

  /** Narrows the keys. A bound that is {@link ByteString#EMPTY} is that of the feed. */
  public FeedOptions withRange(KeyRange range) {
    return new FeedOptions(request.toBuilder().setStart(range.start()).setEnd(range.end()));
  }

  /** Continues after {@code cursor}, unless it is empty. */
  public FeedOptions withCursor(String cursor) {
    return new FeedOptions(request.toBuilder().setCursor(cursor));
  }

  /** Without a cursor, begins with the current rows and continues with the later commits. */
  public FeedOptions withInitialScan() {
    return new FeedOptions(request.toBuilder().setInitialScan(true));
  }

  /** Ends the read once {@code timestamp} is resolved, and omits later commits. */
  public FeedOptions withUntil(long timestamp) {
    return new FeedOptions(request.toBuilder().setUntil(timestamp));
  }
}
