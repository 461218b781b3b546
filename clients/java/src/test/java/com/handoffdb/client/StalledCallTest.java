package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass.BatchRequest;
import handoffdb.gateway.v1.GatewayOuterClass.BatchResponse;
import handoffdb.gateway.v1.GatewayOuterClass.BeginResponse;
import handoffdb.gateway.v1.GatewayOuterClass.Call;
import handoffdb.gateway.v1.GatewayOuterClass.ReadFeedRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ReadFeedResponse;
import handoffdb.gateway.v1.GatewayOuterClass.Result;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks against a scripted gateway which calls are repeated, and which time out. */
@Timeout(60)
class StalledCallTest {
  private static final Duration LIFETIME = Duration.ofMinutes(1);

  private static final class ScriptedGateway extends GatewayGrpc.GatewayImplBase {
    /** The methods of the calls that have succeeded. */
    final BlockingQueue<String> answeredMethods = new LinkedBlockingQueue<>();
    volatile boolean isUnavailable;
    /** The number of times that a feed's stream sends the cursor of its request. */
    volatile int cursorCount;

    @Override
    public StreamObserver<BatchRequest> batch(StreamObserver<BatchResponse> responses) {
      responses.onNext(BatchResponse.newBuilder().setNodeId(1).build());
      return new StreamObserver<>() {
        @Override
        public void onNext(BatchRequest request) {
          request.getCallsList().forEach(call ->
              responses.onNext(BatchResponse.newBuilder().addResults(answerCall(call)).build()));
        }

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
      };
    }

    private Result.Builder answerCall(Call call) {
      Result.Builder result = Result.newBuilder().setId(call.getId());
      if (isUnavailable) {
        return result.setCode(Status.Code.UNAVAILABLE.value());
      }
      answeredMethods.add(call.getMethod());
      if (call.getMethod().equals("Begin")) {
        result.setResponse(
            BeginResponse.newBuilder().setTransactionId("0".repeat(48)).build().toByteString());
      }
      return result;
    }

    @Override
    public void readFeed(ReadFeedRequest request, StreamObserver<ReadFeedResponse> responses) {
      for (int index = 0; index < cursorCount; index++) {
        responses.onNext(ReadFeedResponse.newBuilder().setCursor(request.getCursor()).build());
      }
      responses.onError(Status.UNAVAILABLE.asException());
    }
  }

  /** Ends the read at its first cursor. */
  private static final class StoppingConsumer implements FeedConsumer {
    String cursor;

    @Override
    public void stageEvent(FeedEvent event) {}

    @Override
    public boolean commitCursor(String committed, long resolvedTimestamp) {
      cursor = committed;
      return false;
    }

    @Override
    public void discardStagedEvents() {}
  }

  private final ScriptedGateway gateway = new ScriptedGateway();
  private Server server;
  private HandoffClient client;

  @BeforeEach
  void connectClient() throws IOException {
    server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(gateway).build().start();
    client = HandoffClient.connect(ClientConfig
        .forGateways(List.of("127.0.0.1:" + server.getPort())).withTransactionTimeout(LIFETIME));
  }

  @AfterEach
  void closeClient() {
    client.close();
    server.shutdownNow();
  }

  @Test
  void rollbackIsRepeatedAfterItsCallHasReturned() throws Exception {
    Transaction transaction = client.beginTransaction();
    transaction.put(copyFromUtf8("key"), copyFromUtf8("value"));
    transaction.flush();
    assertRepeated("Rollback", transaction::rollback);
  }

  @Test
  void snapshotCloseIsRepeatedAfterItsCallHasReturned() throws Exception {
    Snapshot snapshot = client.openSnapshot(KeyRange.ofPrefix(copyFromUtf8("key")), LIFETIME);
    assertRepeated("CloseSnapshot", snapshot::close);
  }

  private void assertRepeated(String method, Runnable release) throws InterruptedException {
    gateway.answeredMethods.clear();
    gateway.isUnavailable = true;
    release.run();
    // The first copies in the background fail too.
    Thread.sleep(600);
    gateway.isUnavailable = false;
    assertEquals(method, gateway.answeredMethods.poll(20, TimeUnit.SECONDS));
  }

  @Test
  void heartbeatOfIdleFeedReachesConsumer() {
    gateway.cursorCount = 2;
    StoppingConsumer consumer = new StoppingConsumer();
    client.withTimeout(Duration.ofSeconds(20))
        .readFeed(FeedOptions.of("idle").withCursor("cursor"), consumer);
    assertEquals("cursor", consumer.cursor);
  }

  @Test
  void firstCursorOfEachStreamIsNoProgress() {
    gateway.cursorCount = 1;
    assertThrows(UnavailableException.class, () -> client.withTimeout(Duration.ofMillis(500))
        .readFeed(FeedOptions.of("stalled").withCursor("cursor"), new StoppingConsumer()));
  }
}
