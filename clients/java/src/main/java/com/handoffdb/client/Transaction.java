package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass.ExecuteRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ExecuteResponse;
import handoffdb.gateway.v1.GatewayOuterClass.Read;
import handoffdb.gateway.v1.GatewayOuterClass.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A serializable transaction, which holds a lock on everything that it reads or writes until it
 * ends. What it has read is certain only once {@link #commit} has returned.
 *
 * <p>Any {@link HandoffException} ends it, and later calls throw that exception again. So it never
 * commits without one of its statements. It is not thread-safe.
 */
public final class Transaction implements AutoCloseable {
  /** The size at which buffered writes are sent. */
  private static final int MAX_BUFFERED_BYTES = 512 << 10;
  /** What the gateway counts for each row, besides its key and value. */
  private static final int ROW_OVERHEAD_BYTES = 40;

  private final TransactionDriver driver;
  private final Map<ByteString, Write> bufferedWrites = new HashMap<>();
  private long bufferedBytes;
  private boolean isCommitted;
  private long commitTimestamp;
  /** What further calls throw, or null while the transaction is open. */
  private RuntimeException endCause;

  Transaction(TransactionDriver driver) {
    this.driver = driver;
  }

  /**
   * Returns the ID for {@link HandoffClient#getStatus}. Since a replay would change the ID, a
   * failover after this call aborts the transaction.
   *
   * @throws IllegalStateException if no method has been given a key yet
   */
  public String getId() {
    try {
      return driver.pinId();
    } catch (CallFailure failure) {
      throw endWithFailure(failure);
    }
  }

  /** Reads {@code key} under a shared lock. */
  public Optional<ByteString> get(ByteString key) {
    return getMany(List.of(key)).get(0);
  }

  /** Reads {@code key} under an exclusive lock. Use it for a key that will be written. */
  public Optional<ByteString> getForUpdate(ByteString key) {
    return getManyForUpdate(List.of(key)).get(0);
  }

  /** Reads up to 4,096 keys and about 4 MiB in one round trip, under shared locks. */
  public List<Optional<ByteString>> getMany(List<ByteString> keys) {
    return readKeys(keys, false);
  }

  /** Reads like {@link #getMany}, under exclusive locks. */
  public List<Optional<ByteString>> getManyForUpdate(List<ByteString> keys) {
    return readKeys(keys, true);
  }

  private List<Optional<ByteString>> readKeys(List<ByteString> keys, boolean forUpdate) {
    checkOpen();
    if (keys.isEmpty()) {
      return List.of();
    }
    driver.recordKey(keys.get(0));
    ExecuteRequest.Builder statement = ExecuteRequest.newBuilder();
    keys.forEach(key -> statement.addReads(Read.newBuilder().setKey(key).setForUpdate(forUpdate)));
    return executeStatement(statement).getValuesList().stream()
        .map(value -> value.getFound() ? Optional.of(value.getValue())
            : Optional.<ByteString>empty())
        .toList();
  }

  /**
   * Returns the rows of {@code range} in key order. The stream fetches them a page at a time, and
   * locks the part that it has read against writes and inserts. Consume it before the commit.
   */
  public Stream<Row> scan(KeyRange range) {
    return streamRows(range, false, false);
  }

  /** Returns the rows like {@link #scan}, in descending key order. */
  public Stream<Row> scanReverse(KeyRange range) {
    return streamRows(range, true, false);
  }

  /** Removes all rows of {@code range}, and locks it against writes and inserts. */
  public void deleteRange(KeyRange range) {
    // The pages have no rows, but each must be requested.
    streamRows(range, false, true).forEach(row -> {});
  }

  private Stream<Row> streamRows(KeyRange range, boolean isReversed, boolean deletesRows) {
    driver.recordKey(range.start());
    return Pages.streamRows(range, isReversed, bounds -> {
      ExecuteResponse result = executeStatement(
          ExecuteRequest.newBuilder().setScan(bounds).setDeleteScanned(deletesRows));
      return new Pages.Page(result.getRowsList(), result.getResumeKey());
    });
  }

  /** Sets {@code key} to {@code value}. The write travels with the next read or the commit. */
  public void put(ByteString key, ByteString value) {
    bufferWrite(Write.newBuilder().setKey(key).setValue(value).build());
  }

  /** Removes {@code key} if it exists. It is buffered like {@link #put}. */
  public void delete(ByteString key) {
    bufferWrite(Write.newBuilder().setKey(key).setDelete(true).build());
  }

  private void bufferWrite(Write write) {
    checkOpen();
    driver.recordKey(write.getKey());
    bufferedWrites.put(write.getKey(), write);
    bufferedBytes += write.getSerializedSize() + ROW_OVERHEAD_BYTES;
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      flush();
    }
  }

  /** Sends the buffered writes, and returns once they hold their locks. */
  public void flush() {
    checkOpen();
    if (!bufferedWrites.isEmpty()) {
      executeStatement(ExecuteRequest.newBuilder());
    }
  }

  private ExecuteResponse executeStatement(ExecuteRequest.Builder statement) {
    checkOpen();
    statement.addAllWrites(bufferedWrites.values());
    bufferedWrites.clear();
    bufferedBytes = 0;
    try {
      return driver.executeStatement(statement.build());
    } catch (CallFailure failure) {
      throw endWithFailure(failure);
    }
  }

  /** Commits like {@link #commit(List)}. */
  public void commit(Operation... operations) {
    commit(List.of(operations));
  }

  /**
   * Applies {@code operations} after the transaction's writes, and returns once all are durable.
   *
   * @throws OutcomeUnknownException if the transaction may have committed
   * @throws HandoffException of any other type if it has no effects
   */
  public void commit(List<Operation> operations) {
    checkOpen();
    if (needsFlushBefore(operations)) {
      flush();
    }
    List<Operation> allOperations = new ArrayList<>();
    bufferedWrites.forEach((key, write) -> allOperations.add(
        write.getDelete() ? Operation.delete(key) : Operation.put(key, write.getValue())));
    allOperations.addAll(operations);
    operations.forEach(operation -> driver.recordKey(operation.getMessage().getKey()));
    try {
      commitTimestamp = driver.commit(allOperations);
      isCommitted = true;
    } catch (CallFailure failure) {
      throw endWithFailure(failure);
    } catch (OutcomeUnknownException e) {
      endCause = e;
      throw e;
    }
  }

  /**
   * Returns the position of the transaction in feeds and snapshots, in Unix nanoseconds. It is
   * meaningful only after a commit with writes.
   */
  public long getCommitTimestamp() {
    return commitTimestamp;
  }

  /** Reports whether a condition must see a buffered write, or the commit may be too large. */
  private boolean needsFlushBefore(List<Operation> operations) {
    long byteCount = bufferedBytes;
    for (Operation operation : operations) {
      if (bufferedWrites.containsKey(operation.getMessage().getKey())) {
        return true;
      }
      byteCount += operation.getMessage().getSerializedSize() + ROW_OVERHEAD_BYTES;
    }
    return byteCount > MAX_BUFFERED_BYTES;
  }

  /** Ends the transaction without effects. It does nothing if the transaction has ended. */
  public void rollback() {
    if (endCause == null && !isCommitted) {
      endCause = new IllegalStateException("the transaction has been rolled back");
      driver.rollback();
    }
  }

  /** Calls {@link #rollback}. */
  @Override
  public void close() {
    rollback();
  }

  boolean isCommitted() {
    return isCommitted;
  }

  RuntimeException getEndCause() {
    return endCause;
  }

  private void checkOpen() {
    if (isCommitted) {
      throw new IllegalStateException("the transaction has already committed");
    }
    if (endCause != null) {
      throw endCause;
    }
  }

  private RuntimeException endWithFailure(CallFailure failure) {
    endCause = failure.convertToException();
    if (!(endCause instanceof AbortedException || endCause instanceof ConditionFailedException)) {
      driver.rollback();
    }
    return endCause;
  }
}
