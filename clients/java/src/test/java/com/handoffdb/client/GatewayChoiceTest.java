package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.Empty;
import com.google.protobuf.Int32Value;
import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass;
import handoffdb.gateway.v1.GatewayOuterClass.BatchRequest;
import handoffdb.gateway.v1.GatewayOuterClass.BatchResponse;
import handoffdb.gateway.v1.GatewayOuterClass.ReadFeedRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ReadFeedResponse;
import handoffdb.gateway.v1.GatewayOuterClass.Result;
import handoffdb.gateway.v1.GatewayOuterClass.ScanRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ScanResponse;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks when calls and feeds leave a gateway, against two scripted ones. */
@Timeout(120)
class GatewayChoiceTest {
  private static final MethodDescriptor<Empty, Int32Value> HEALTH_CHECK =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Empty.getDefaultInstance()),
              ProtoUtils.marshaller(Int32Value.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("grpc.health.v1.Health/Check")
          .build();
  private static final int PAGE_COUNT = 10;
  private static final int MAX_SCAN_COUNT = 8;
  private static final long PAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final List<Server> servers = new ArrayList<>();
  private final AtomicInteger feedCount = new AtomicInteger();
  private final AtomicInteger scanCount = new AtomicInteger();
  private volatile boolean feedsSendPages;
  private HandoffClient client;

  /** Node 1 answers no call. The first feed gets no message, unless feeds send pages. */
  private final class ScriptedGateway extends GatewayGrpc.GatewayImplBase {
    private final int nodeId;
    /** The pages fill the link, so that a health check waits behind them. */
    private volatile boolean isSendingPages;

    ScriptedGateway(int nodeId) {
      this.nodeId = nodeId;
    }

    void checkHealth(Empty request, StreamObserver<Int32Value> responses) {
      while (isSendingPages) {
        LockSupport.parkNanos(PAGE_INTERVAL_NANOS / 10);
      }
      responses.onNext(Int32Value.of(1));
      responses.onCompleted();
    }

    @Override
    public StreamObserver<BatchRequest> batch(StreamObserver<BatchResponse> responses) {
      responses.onNext(BatchResponse.newBuilder().setNodeId(nodeId).build());
      return new StreamObserver<>() {
        @Override
        public void onNext(BatchRequest request) {
          if (nodeId != 1) {
            request.getCallsList().forEach(call -> responses.onNext(BatchResponse.newBuilder()
                .addResults(Result.newBuilder().setId(call.getId())).build()));
          }
        }

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
      };
    }

    @Override
    public void scan(ScanRequest request, StreamObserver<ScanResponse> responses) {
      scanCount.incrementAndGet();
      isSendingPages = true;
      var row = GatewayOuterClass.Row.newBuilder().setKey(copyFromUtf8("key"));
      for (int index = 0; index < PAGE_COUNT * PAGE_COUNT; index++) {
        responses.onNext(ScanResponse.newBuilder().addRows(row).build());
        LockSupport.parkNanos(PAGE_INTERVAL_NANOS / PAGE_COUNT);
      }
      isSendingPages = false;
      responses.onCompleted();
    }

    @Override
    public void readFeed(ReadFeedRequest request, StreamObserver<ReadFeedResponse> responses) {
      int feedNumber = feedCount.incrementAndGet();
      if (feedsSendPages && feedNumber < MAX_SCAN_COUNT) {
        isSendingPages = true;
        for (int index = 0; index < PAGE_COUNT && feedCount.get() == feedNumber; index++) {
          responses.onNext(ReadFeedResponse.getDefaultInstance());
          LockSupport.parkNanos(PAGE_INTERVAL_NANOS);
        }
        isSendingPages = false;
        if (feedCount.get() > feedNumber) {
          return;
        }
      } else if (feedNumber == 1) {
        return;
      }
      responses.onNext(ReadFeedResponse.newBuilder().setCursor("cursor").build());
    }
  }

  /** Stops at the first cursor. */
  private static final class CursorConsumer implements FeedConsumer {
    @Override
    public void stageEvent(FeedEvent event) {}

    @Override
    public boolean commitCursor(String cursor, long resolvedTimestamp) {
      return false;
    }

    @Override
    public void discardStagedEvents() {}
  }

  @BeforeEach
  void startGateways() throws IOException {
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      ScriptedGateway gateway = new ScriptedGateway(nodeId);
      var health = ServerServiceDefinition.builder(HEALTH_CHECK.getServiceName())
          .addMethod(HEALTH_CHECK, ServerCalls.asyncUnaryCall(gateway::checkHealth)).build();
      servers.add(NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
          .addService(gateway).addService(health).build().start());
    }
    var addresses = servers.stream().map(server -> "127.0.0.1:" + server.getPort()).toList();
    client = HandoffClient.connect(ClientConfig.forGateways(addresses));
  }

  @AfterEach
  void stopGateways() {
    client.close();
    servers.forEach(Server::shutdownNow);
  }

  @Test
  void initialScanCompletesWhileItsPagesDelayHealthChecks() {
    feedsSendPages = true;
    client.readFeed(FeedOptions.of("all"), new CursorConsumer());
    assertTrue(feedCount.get() < MAX_SCAN_COUNT, "the scan started " + feedCount + " times");
  }

  @Test
  void scanStaysOnGatewayWhileItsPagesDelayHealthChecks() {
    client.scan(KeyRange.ofPrefix(copyFromUtf8("key")), PAGE_COUNT * PAGE_COUNT + 1);
    assertEquals(1, scanCount.get());
  }

  @Test
  void feedLeavesCutOffGateway() {
    client.readFeed(FeedOptions.of("all"), new CursorConsumer());
    assertTrue(feedCount.get() > 1);
  }

  @Test
  void shortTimeoutsAvoidCutOffGateway() {
    int timeoutCount = 0;
    // Half of the calls select node 1. Six timeouts take 6 s.
    for (int index = 0; index < 200 && timeoutCount < 6; index++) {
      try {
        client.withTimeout(Duration.ofSeconds(1)).get(copyFromUtf8("key"));
      } catch (UnavailableException e) {
        timeoutCount++;
      }
    }
    assertTrue(timeoutCount < 6, timeoutCount + " calls timed out, expected fewer than 6");
  }
}
