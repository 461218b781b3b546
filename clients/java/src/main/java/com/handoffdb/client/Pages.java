package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass;
import handoffdb.gateway.v1.GatewayOuterClass.Range;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/** Turns the pages of a range into a lazy stream of rows. */
final class Pages {
  /** The rows up to {@code resumeKey}, which is empty on the last page. */
  record Page(List<GatewayOuterClass.Row> rows, ByteString resumeKey) {}

  /** A caller that stops early has locked few rows beyond those that it saw. */
  private static final int FIRST_PAGE_ROWS = 256;

  private Pages() {}

  /** Reads the first page at once, and each further one when the stream reaches it. */
  static Stream<Row> streamRows(
      KeyRange range, boolean isReversed, Function<Range, Page> readPage) {
    Function<ByteString, KeyRange> getRest = resumeKey ->
        isReversed ? new KeyRange(range.start(), resumeKey) : new KeyRange(resumeKey, range.end());
    return Stream.iterate(
            readPage.apply(range.toMessage(FIRST_PAGE_ROWS, isReversed)),
            Objects::nonNull,
            page -> page.resumeKey().isEmpty()
                ? null
                : readPage.apply(getRest.apply(page.resumeKey()).toMessage(0, isReversed)))
        .flatMap(page -> page.rows().stream())
        .map(Row::fromMessage);
  }
}
