package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass;

/**
 * A key with its value.
 *
 * @param key the key, which is never empty
 * @param value the value, which may be empty
 */
public record Row(ByteString key, ByteString value) {
  static Row fromMessage(GatewayOuterClass.Row row) {
    return new Row(row.getKey(), row.getValue());
  }
}
