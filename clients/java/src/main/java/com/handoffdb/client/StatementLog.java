package com.handoffdb.client;

import handoffdb.gateway.v1.GatewayOuterClass.ExecuteRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ExecuteResponse;
import io.grpc.Deadline;
import java.util.ArrayList;
import java.util.List;

/** The answered statements of a transaction, for their replay after a failover. */
final class StatementLog {
  private record Entry(ExecuteRequest statement, ExecuteResponse result) {}

  /** Bounds the memory of a transaction. A larger one aborts in a failover. */
  private static final long MAX_BYTES = 1 << 20;

  private final List<Entry> entries = new ArrayList<>();
  private long byteCount;
  private boolean isComplete = true;

  boolean isComplete() {
    return isComplete;
  }

  void discardEntries() {
    isComplete = false;
    entries.clear();
  }

  void addEntry(ExecuteRequest statement, ExecuteResponse result) {
    byteCount += statement.getSerializedSize() + result.getSerializedSize();
    if (byteCount > MAX_BYTES) {
      discardEntries();
    } else if (isComplete) {
      entries.add(new Entry(statement, result));
    }
  }

  /** Repeats the statements in {@code target}, and reports whether every result is unchanged. */
  boolean replayStatements(GatewayTransaction target, Deadline deadline) throws CallFailure {
    for (Entry entry : entries) {
      if (!target.executeStatement(entry.statement(), deadline).equals(entry.result())) {
        return false;
      }
    }
    return true;
  }
}
