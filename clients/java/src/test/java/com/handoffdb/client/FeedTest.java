package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FeedTest {
  /** Keeps the committed events, and continues while {@code shouldContinue} accepts their count. */
  private static final class Recorder implements FeedConsumer {
    final List<FeedEvent> committed = new ArrayList<>();
    private final List<FeedEvent> staged = new ArrayList<>();
    private final IntPredicate shouldContinue;

    Recorder(IntPredicate shouldContinue) {
      this.shouldContinue = shouldContinue;
    }

    @Override
    public void stageEvent(FeedEvent event) {
      staged.add(event);
    }

    @Override
    public boolean commitCursor(String cursor, long resolvedTimestamp) {
      committed.addAll(staged);
      staged.clear();
      return shouldContinue.test(committed.size());
    }

    @Override
    public void discardStagedEvents() {
      staged.clear();
    }
  }

  @Test
  void deliversEachCommitOnceWhileEveryGatewayIsPaused(@TempDir Path directory) {
    try (LocalCluster cluster = new LocalCluster(directory, "--split-keys", "m");
        HandoffClient client = HandoffClient.connect(cluster.getConfig())) {
      FeedOptions options = FeedOptions.of("all");
      assertEquals(FeedException.Reason.NOT_FOUND, assertThrows(FeedException.class,
          () -> client.readFeed(options, new Recorder(count -> true))).getReason());
      cluster.runAdminCommand("feed", "create", "all", "", "");

      // Payment N is made, and must arrive, while node N is paused.
      List<Long> timestamps = new ArrayList<>();
      Recorder live = new Recorder(count -> {
        if (count == timestamps.size() && count > 0) {
          cluster.sendSignal(count, "CONT");
        }
        if (count == timestamps.size() && count < 3) {
          cluster.sendSignal(count + 1, "STOP");
          timestamps.add(client.apply(
              Operation.add(copyFromUtf8("alice"), -5), Operation.add(copyFromUtf8("zoe"), 5)));
        }
        return count < 3;
      });
      client.readFeed(options, live);
      assertEquals(timestamps, live.committed.stream().map(FeedEvent::timestamp).toList());
      assertEquals(List.of(-5L, 5L),
          live.committed.get(2).changes().stream().map(FeedEvent.Change::delta).toList());

      KeyRange payers = new KeyRange(copyFromUtf8("a"), copyFromUtf8("b"));
      try (Snapshot snapshot = client.openSnapshot(payers, Duration.ofMinutes(1))) {
        client.apply(Operation.delete(copyFromUtf8("alice")));
        Recorder replay = new Recorder(count -> true);
        client.readFeed(options.withRange(payers).withUntil(snapshot.getTimestamp()), replay);
        assertEquals(timestamps, replay.committed.stream().map(FeedEvent::timestamp).toList());
      }
    }
  }
}
