package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass.BatchRequest;
import handoffdb.gateway.v1.GatewayOuterClass.BatchResponse;
import handoffdb.gateway.v1.GatewayOuterClass.BeginResponse;
import handoffdb.gateway.v1.GatewayOuterClass.Call;
import handoffdb.gateway.v1.GatewayOuterClass.Result;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks against a scripted gateway that a replay does not extend the transaction timeout. */
@Timeout(60)
class ReplayTimeoutTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(200);

  /** Accepts every call, except the first one after {@code hasFailedOver} is set. */
  private static final class FailingGateway extends GatewayGrpc.GatewayImplBase {
    final AtomicBoolean hasFailedOver = new AtomicBoolean();
    final AtomicInteger commitCount = new AtomicInteger();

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
      if (call.getMethod().equals("Begin")) {
        result.setResponse(
            BeginResponse.newBuilder().setTransactionId("0".repeat(48)).build().toByteString());
      } else if (hasFailedOver.getAndSet(false)) {
        result.setCode(Status.Code.ABORTED.value());
        result.putTrailers("handoffdb-cause", copyFromUtf8("failover"));
      } else if (call.getMethod().equals("Commit")) {
        commitCount.incrementAndGet();
      }
      return result;
    }
  }

  private interface Scenario {
    void run(Transaction transaction, FailingGateway gateway) throws InterruptedException;
  }

  @Test
  void replayWithinTimeoutCommits() throws Exception {
    assertEquals(1, countCommits(Duration.ofMinutes(1), (transaction, gateway) -> {
      gateway.hasFailedOver.set(true);
      transaction.commit();
    }));
  }

  @Test
  void replayAfterTimeoutAborts() throws Exception {
    assertEquals(0, countCommits(SHORT_TIMEOUT, (transaction, gateway) -> {
      Thread.sleep(2 * SHORT_TIMEOUT.toMillis());
      gateway.hasFailedOver.set(true);
      assertThrows(AbortedException.class, transaction::commit);
    }));
  }

  @Test
  void replayKeepsOriginalTimeout() throws Exception {
    assertEquals(0, countCommits(SHORT_TIMEOUT, (transaction, gateway) -> {
      gateway.hasFailedOver.set(true);
      assertThrows(AbortedException.class, () -> {
        writeRow(transaction);
        Thread.sleep(2 * SHORT_TIMEOUT.toMillis());
        transaction.commit();
      });
    }));
  }

  private static void writeRow(Transaction transaction) {
    transaction.put(copyFromUtf8("key"), copyFromUtf8("value"));
    transaction.flush();
  }

  /** Runs {@code scenario} on a transaction with one statement. */
  private static int countCommits(Duration transactionTimeout, Scenario scenario)
      throws IOException, InterruptedException {
    FailingGateway gateway = new FailingGateway();
    Server server = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(gateway).build().start();
    ClientConfig config = ClientConfig.forGateways(List.of("127.0.0.1:" + server.getPort()))
        .withTransactionTimeout(transactionTimeout);
    try (HandoffClient client = HandoffClient.connect(config);
        Transaction transaction = client.beginTransaction()) {
      writeRow(transaction);
      scenario.run(transaction, gateway);
    } finally {
      server.shutdownNow();
    }
    return gateway.commitCount.get();
  }
}
