package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass.Range;

/**
 * The keys from {@code start} up to but excluding {@code end}, in unsigned byte order.
 *
 * @param start the first key, or empty for the start of the key space
 * @param end the first key after the range, or empty for the end of the key space
 */
public record KeyRange(ByteString start, ByteString end) {
  /** Returns the range of all keys that begin with {@code prefix}. */
  public static KeyRange ofPrefix(ByteString prefix) {
    for (int index = prefix.size() - 1; index >= 0; index--) {
      if (prefix.byteAt(index) != (byte) 0xff) {
        byte[] end = prefix.substring(0, index + 1).toByteArray();
        end[index]++;
        return new KeyRange(prefix, ByteString.copyFrom(end));
      }
    }
    return new KeyRange(prefix, ByteString.EMPTY);
  }

  Range toMessage(int limit, boolean isReversed) {
    return Range.newBuilder().setStart(start).setEnd(end).setLimit(limit).setReverse(isReversed)
        .build();
  }
}
