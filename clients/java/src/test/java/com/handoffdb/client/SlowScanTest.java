package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass;
import handoffdb.gateway.v1.GatewayOuterClass.BatchRequest;
import handoffdb.gateway.v1.GatewayOuterClass.BatchResponse;
import handoffdb.gateway.v1.GatewayOuterClass.ScanRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ScanResponse;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks against scripted gateways that a scan is not abandoned while its pages arrive. */
@Timeout(60)
class SlowScanTest {
  /** The pages take twice as long as a gateway may leave a call unanswered. */
  private static final int PAGE_COUNT = 40;
  private static final long PAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Sends one row per page. */
  private static final class PacedGateway extends GatewayGrpc.GatewayImplBase {
    final AtomicInteger scanCount = new AtomicInteger();

    @Override
    public StreamObserver<BatchRequest> batch(StreamObserver<BatchResponse> responses) {
      responses.onNext(BatchResponse.newBuilder().setNodeId(1).build());
      return new StreamObserver<>() {
        @Override
        public void onNext(BatchRequest request) {}

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
      };
    }

    @Override
    public void scan(ScanRequest request, StreamObserver<ScanResponse> responses) {
      scanCount.incrementAndGet();
      var row = GatewayOuterClass.Row.newBuilder().setKey(copyFromUtf8("key"));
      for (int index = 0; index < PAGE_COUNT; index++) {
        responses.onNext(ScanResponse.newBuilder().addRows(row).build());
        LockSupport.parkNanos(PAGE_INTERVAL_NANOS);
      }
      responses.onCompleted();
    }
  }

  @Test
  void scanStaysOnGatewayWhilePagesArrive() throws IOException {
    PacedGateway gateway = new PacedGateway();
    List<Server> servers = List.of(startServer(gateway), startServer(gateway));
    var addresses = servers.stream().map(server -> "127.0.0.1:" + server.getPort()).toList();
    try (HandoffClient client = HandoffClient.connect(ClientConfig.forGateways(addresses))) {
      assertEquals(PAGE_COUNT, client.scan(KeyRange.ofPrefix(copyFromUtf8("key")), 100).size());
      assertEquals(1, gateway.scanCount.get());
    } finally {
      servers.forEach(Server::shutdownNow);
    }
  }

  private static Server startServer(PacedGateway gateway) throws IOException {
    return NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(gateway).build().start();
  }
}
