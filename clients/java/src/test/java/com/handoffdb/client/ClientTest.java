package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import com.handoffdb.example.Payment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ClientTest {
  private static final ByteString ONE = copyFromUtf8("1");

  private static LocalCluster cluster;
  private static HandoffClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new LocalCluster(directory, "--split-keys", "m,rows/05000");
    client = HandoffClient.connect(cluster.getConfig());
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  private static long getBalance(String key) {
    return PaymentLoad.parseBalance(client.get(copyFromUtf8(key)));
  }

  @Test
  void batchClientCommitsAndReads() {
    ClientConfig config = cluster.getConfig().withPriority(Priority.BATCH);
    try (HandoffClient batch = HandoffClient.connect(config)) {
      batch.apply(Operation.add(copyFromUtf8("payroll/balance"), 7));
      assertEquals(7, PaymentLoad.parseBalance(batch.get(copyFromUtf8("payroll/balance"))));
    }
  }

  @Test
  void examplePaysEachOrderOnce() {
    client.apply(Operation.add(copyFromUtf8("alice/balance"), 100));
    assertTrue(Payment.payOrder(client, "order-1", "alice", "zoe", 60));
    assertTrue(Payment.payOrder(client, "order-1", "alice", "zoe", 60));
    assertFalse(Payment.payOrder(client, "order-2", "alice", "zoe", 60));
    assertEquals(40, getBalance("alice/balance"));
    assertEquals(60, getBalance("zoe/balance"));
  }

  @Test
  void failedConditionReportsOtherKeysOfItsPartition() {
    ByteString first = copyFromUtf8("d/1");
    ByteString second = copyFromUtf8("d/2");
    ByteString entry = copyFromUtf8("d/3");
    var failure = assertThrows(ConditionFailedException.class, () -> client.apply(
        Operation.requirePresent(first), Operation.addWithFloor(second, -1, 0),
        Operation.insert(entry, ONE)));
    assertEquals(List.of(true, true, false),
        Stream.of(first, second, entry).map(failure::hasFailed).toList());
    assertEquals(List.of(false, false, true),
        Stream.of(first, second, entry).map(failure::hasPassed).toList());
  }

  @Test
  void reverseScansAndRangeDeletesSpanPagesAndPartitions() {
    List<ByteString> descendingKeys = IntStream.range(0, 1200)
        .mapToObj(index -> copyFromUtf8((index < 600 ? "m" : "lzz") + (9999 - index)))
        .toList();
    client.apply(descendingKeys.stream().map(key -> Operation.put(key, ONE)).toList());
    KeyRange range = new KeyRange(copyFromUtf8("lzz"), copyFromUtf8("m:"));
    assertEquals(descendingKeys.subList(0, 20),
        client.scanReverse(range, 20).stream().map(Row::key).toList());
    try (Snapshot snapshot = client.openSnapshot(range, Duration.ofMinutes(1));
        Transaction transaction = client.beginTransaction()) {
      assertEquals(descendingKeys, transaction.scanReverse(range).map(Row::key).toList());
      transaction.deleteRange(range);
      transaction.commit();
      assertEquals(descendingKeys, snapshot.scanReverse(range).map(Row::key).toList());
    }
    assertEquals(List.of(), client.scan(range, 1));
  }

  @Test
  void failedConditionNamesItsKeyInSmallAndLargeRequests() {
    ByteString key = ByteString.copyFrom(new byte[] {'c', (byte) 0xff, 0});
    for (int valueBytes : List.of(1, 1 << 20)) {
      Operation write = Operation.put(copyFromUtf8("c"), ByteString.copyFrom(new byte[valueBytes]));
      for (Operation failing : List.of(Operation.requirePresent(key),
          Operation.requireEqual(key, ONE), Operation.addWithFloor(key, -1, 0),
          Operation.addWithCeiling(key, 1, 0), Operation.addWithBounds(key, 3, 0, 2))) {
        assertEquals(key, assertThrows(
            ConditionFailedException.class, () -> client.apply(write, failing)).getKey());
      }
    }
    assertEquals(Optional.empty(), client.get(copyFromUtf8("c")));
  }

  @Test
  void statusQueryReturnsCommitTimestamp() {
    try (Transaction transaction = client.beginTransaction()) {
      transaction.put(copyFromUtf8("timestamped"), ONE);
      transaction.get(copyFromUtf8("timestamped"));
      assertTrue(client.getCommitTimestamp(transaction.getId()).isEmpty());
      transaction.commit();
      assertEquals(transaction.getCommitTimestamp(),
          client.getCommitTimestamp(transaction.getId()).orElseThrow());
    }
  }

  @Test
  void readsAndConditionsSeeBufferedWrites() {
    ByteString key = copyFromUtf8("buffered");
    try (Transaction transaction = client.beginTransaction()) {
      transaction.put(key, ONE);
      assertEquals(Optional.of(ONE), transaction.get(key));
      transaction.delete(key);
      assertEquals(TransactionStatus.UNDECIDED, client.inspectStatus(transaction.getId()));
      transaction.commit(Operation.requireAbsent(key));
      assertEquals(TransactionStatus.COMMITTED, client.getStatus(transaction.getId()));
      assertThrows(IllegalStateException.class, transaction::commit);
    }
  }

  @Test
  void conflictingTransactionsAreRerun() {
    ByteString key = copyFromUtf8("counter");
    Runnable increment = () -> client.runTransaction(transaction -> {
      long count = PaymentLoad.parseBalance(transaction.get(key));
      transaction.put(key, copyFromUtf8(Long.toString(count + 1)));
      return null;
    });
    ExecutorService executor = Executors.newFixedThreadPool(8);
    Stream.generate(() -> CompletableFuture.runAsync(increment, executor))
        .limit(200)
        .toList()
        .forEach(CompletableFuture::join);
    executor.shutdown();
    assertEquals(200, getBalance("counter"));
  }

  @Test
  void lockWaitOutlastsChangeOfGateway() throws InterruptedException {
    ByteString key = copyFromUtf8("locked");
    try (Transaction holder = client.beginTransaction()) {
      holder.getForUpdate(key);
      var waiter = CompletableFuture.runAsync(() -> client.apply(Operation.add(key, 1)));
      Thread.sleep(2500);
      holder.commit(Operation.put(key, ONE));
      waiter.join();
    }
    assertEquals(2, getBalance("locked"));
  }

  @Test
  void exceptionOfBodyRollsBack() {
    AtomicReference<String> id = new AtomicReference<>();
    assertThrows(IOException.class, () -> client.runTransaction(transaction -> {
      transaction.put(copyFromUtf8("rolled-back"), ONE);
      transaction.flush();
      id.set(transaction.getId());
      throw new IOException("application failure");
    }));
    assertEquals(TransactionStatus.ABORTED, client.inspectStatus(id.get()));
  }

  @Test
  void abortOfAnotherTransactionDoesNotRerunCommittedOne() {
    assertThrows(AbortedException.class, () -> client.runTransaction(transaction -> {
      transaction.commit(Operation.add(copyFromUtf8("outer"), 1));
      Transaction inner = client.beginTransaction();
      inner.put(copyFromUtf8("inner"), ONE);
      client.getStatus(inner.getId());
      inner.commit();
      return null;
    }));
    assertEquals(1, getBalance("outer"));
  }

  @Test
  void caughtFailureStillEndsTransaction() {
    assertThrows(InvalidRequestException.class, () -> client.runTransaction(transaction -> {
      transaction.put(copyFromUtf8("partial"), ONE);
      return assertThrows(InvalidRequestException.class, () -> transaction.get(ByteString.EMPTY));
    }));
    assertEquals(0, getBalance("partial"));
  }

  @Test
  void scansAndSnapshotsSpanPagesAndPartitions() {
    ByteString value = ByteString.copyFrom(new byte[500]);
    List<Row> rows = IntStream.range(0, 10_000)
        .mapToObj(index -> new Row(copyFromUtf8("rows/%05d".formatted(index)), value))
        .toList();
    KeyRange range = KeyRange.ofPrefix(copyFromUtf8("rows/"));
    assertEquals(rows, client.runTransaction(transaction -> {
      rows.forEach(row -> transaction.put(row.key(), row.value()));
      return transaction.scan(range).toList();
    }));
    try (Snapshot snapshot = client.openSnapshot(range, Duration.ofMinutes(1))) {
      client.apply(Operation.delete(rows.get(0).key()));
      assertEquals(rows, snapshot.scan(range).toList());
      assertEquals(Optional.of(value), snapshot.get(rows.get(0).key()));
      assertEquals(Optional.empty(), snapshot.get(copyFromUtf8("rows/absent")));
      assertThrows(InvalidRequestException.class, () -> snapshot.get(ONE));
      assertThrows(InvalidRequestException.class, () -> snapshot.scan(KeyRange.ofPrefix(ONE)));
    }
    assertEquals(rows.subList(1, 6001), client.scan(range, 6000));
  }

  @Test
  void namedSnapshotOutlivesItsViews() {
    ByteString key = copyFromUtf8("named/key");
    KeyRange range = KeyRange.ofPrefix(key);
    client.apply(Operation.put(key, ONE));
    cluster.runAdminCommand("snapshot", "create", "day");
    client.apply(Operation.delete(key));
    for (int round = 0; round < 2; round++) {
      try (Snapshot snapshot = client.openNamedSnapshot("day", range)) {
        assertEquals(Optional.of(ONE), snapshot.get(key));
      }
    }
    cluster.runAdminCommand("snapshot", "delete", "day");
    assertThrows(SnapshotExpiredException.class, () -> client.openNamedSnapshot("day", range));
  }

  @Test
  void snapshotExpires() {
    try (Snapshot snapshot = client.openSnapshot(KeyRange.ofPrefix(ONE), Duration.ofMillis(200))) {
      assertThrows(SnapshotExpiredException.class, () -> LocalCluster.waitUntil("expiry", () -> {
        client.apply(Operation.add(ONE, 1));
        return snapshot.get(ONE).isPresent();
      }));
    }
  }

  @Test
  void invalidInputIsRefused() {
    Operation oversized = Operation.put(ONE, ByteString.copyFrom(new byte[5 << 20]));
    assertThrows(InvalidRequestException.class, () -> client.apply(oversized));
    assertThrows(InvalidRequestException.class, () -> client.getStatus("no ID"));
    assertThrows(IllegalArgumentException.class,
        () -> HandoffClient.connect(ClientConfig.forGateways(List.of("127.0.0.1"))));
    assertThrows(UnavailableException.class,
        () -> HandoffClient.connect(cluster.getConfig().withClusterIdentity("another")));
    HandoffClient closed = HandoffClient.connect(cluster.getConfig());
    closed.close();
    assertThrows(UnavailableException.class, () -> closed.apply(Operation.delete(ONE)));
  }

  @Test
  void prefixRangeCarriesOverMaximalBytes() {
    assertEquals(copyFromUtf8("b"), KeyRange.ofPrefix(ByteString.fromHex("61ffff")).end());
    assertEquals(ByteString.EMPTY, KeyRange.ofPrefix(ByteString.fromHex("ff")).end());
  }
}
