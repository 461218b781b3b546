package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FaultTest {
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new LocalCluster(directory, "--split-keys", PaymentLoad.SPLIT_KEYS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void paysExactlyOnceThroughDrainsAndSplits() throws IOException {
    try (PaymentLoad load = new PaymentLoad(cluster.getConfig(), "drains")) {
      for (int nodeId = 1; nodeId <= LocalCluster.NODE_COUNT; nodeId++) {
        cluster.runAdminCommand("node", "drain", Integer.toString(nodeId));
        load.waitForPayments();
        cluster.runAdminCommand("node", "undrain", Integer.toString(nodeId));
        cluster.restartNode(nodeId, "TERM");
        cluster.runAdminCommand("partition", "split", (char) ('a' + nodeId) + "/drains/3");
        load.waitForPayments();
      }
      load.verifyPayments();
    }
  }

  @Test
  void paysExactlyOnceThroughKills() throws IOException {
    try (PaymentLoad load = new PaymentLoad(cluster.getConfig(), "kills")) {
      for (int nodeId = 1; nodeId <= LocalCluster.NODE_COUNT; nodeId++) {
        cluster.restartNode(nodeId, "KILL");
        load.waitForPayments();
      }
      load.verifyPayments();
    }
  }

  @Test
  void paysExactlyOnceWithinOneSecondThroughPauses(@TempDir Path directory) throws Exception {
    try (LocalCluster paused = new LocalCluster(directory, "--split-keys", PaymentLoad.SPLIT_KEYS);
        PaymentLoad load = new PaymentLoad(paused.getConfig(), "pauses")) {
      for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
        int nodeId = paused.findLeader("a");
        paused.sendSignal(nodeId, "STOP");
        Thread.sleep(2000);
        paused.sendSignal(nodeId, "CONT");
        Thread.sleep(1000);
      }
      Duration maxLatency = load.verifyPayments();
      assertTrue(maxLatency.toMillis() <= 1000, "the slowest payment took " + maxLatency);
    }
  }

  @Test
  void replaysAfterFailoverOnlyIfReadsAndIdAreUnchanged() throws IOException {
    ByteString replayedKey = copyFromUtf8("f/replayed");
    ByteString changedKey = copyFromUtf8("f/changed");
    ByteString value = copyFromUtf8("1");
    ClientConfig config = cluster.getConfig().withTransactionTimeout(Duration.ofMinutes(1));
    try (HandoffClient client = HandoffClient.connect(config);
        Transaction replayed = client.beginTransaction();
        Transaction changed = client.beginTransaction();
        Transaction phantom = client.beginTransaction();
        Transaction identified = client.beginTransaction()) {
      replayed.put(replayedKey, value);
      replayed.flush();
      changed.getForUpdate(changedKey);
      assertEquals(0, phantom.scan(KeyRange.ofPrefix(copyFromUtf8("f/range/"))).count());
      identified.getForUpdate(copyFromUtf8("f/identified"));
      final String id = identified.getId();

      int leaderId = cluster.findLeader("f");
      cluster.restartNode(leaderId, "KILL");
      client.apply(
          Operation.put(changedKey, value), Operation.put(copyFromUtf8("f/range/1"), value));

      replayed.commit();
      assertEquals(Optional.of(value), client.get(replayedKey));
      assertEquals(TransactionStatus.COMMITTED, client.getStatus(replayed.getId()));
      assertThrows(AbortedException.class, changed::commit);
      assertThrows(AbortedException.class, phantom::commit);
      assertThrows(AbortedException.class, identified::commit);
      assertEquals(TransactionStatus.ABORTED, client.getStatus(id));
    }
  }

  @Test
  void doesNotRerunTransactionWithUnknownOutcome() {
    ByteString key = copyFromUtf8("a/unknown");
    AtomicInteger attemptCount = new AtomicInteger();
    int leaderId = cluster.findLeader("a");
    List<Integer> followerIds = Stream.of(1, 2, 3).filter(id -> id != leaderId).toList();
    TransactionBody<Void, IOException> body = transaction -> {
      attemptCount.incrementAndGet();
      followerIds.forEach(id -> cluster.sendSignal(id, "STOP"));
      try {
        transaction.commit(Operation.add(key, 1));
      } catch (HandoffException e) {
        throw new IOException("the application hides the cause");
      } finally {
        followerIds.forEach(id -> cluster.sendSignal(id, "CONT"));
      }
      return null;
    };
    try (HandoffClient client = HandoffClient.connect(cluster.getConfig())) {
      OutcomeUnknownException unknown = assertThrows(OutcomeUnknownException.class,
          () -> client.withTimeout(Duration.ofSeconds(1)).runTransaction(body));
      assertEquals(1, attemptCount.get());
      TransactionStatus status = client.getStatus(unknown.getTransactionId());
      assertEquals(
          client.get(key).isPresent() ? TransactionStatus.COMMITTED : TransactionStatus.ABORTED,
          status);
    }
  }
}
