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
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Checks each answer to a resent commit against a scripted gateway. */
@Timeout(60)
class CommitAnswerTest {
  /** Ends the stream at the first Commit, and answers the second with {@code secondCode}. */
  private static final class ScriptedGateway extends GatewayGrpc.GatewayImplBase {
    final List<Call> commits = new CopyOnWriteArrayList<>();
    Status.Code secondCode;
    String cause = "";

    @Override
    public StreamObserver<BatchRequest> batch(StreamObserver<BatchResponse> responses) {
      responses.onNext(BatchResponse.newBuilder().setNodeId(1).build());
      return new StreamObserver<>() {
        @Override
        public void onNext(BatchRequest request) {
          request.getCallsList().forEach(call -> answerCall(call, responses));
        }

        @Override
        public void onError(Throwable error) {}

        @Override
        public void onCompleted() {}
      };
    }

    private void answerCall(Call call, StreamObserver<BatchResponse> responses) {
      Result.Builder result = Result.newBuilder().setId(call.getId());
      if (call.getMethod().equals("Begin")) {
        result.setResponse(
            BeginResponse.newBuilder().setTransactionId("0".repeat(48)).build().toByteString());
      } else if (call.getMethod().equals("Commit")) {
        commits.add(call.toBuilder().clearId().clearTimeoutMs().build());
        if (commits.size() == 1) {
          responses.onError(Status.ABORTED.asException());
          return;
        }
        result.setCode(commits.size() == 2 ? secondCode.value() : 0);
        result.putTrailers("handoffdb-cause", copyFromUtf8(cause));
      }
      responses.onNext(BatchResponse.newBuilder().addResults(result).build());
    }
  }

  @Test
  void startsAnotherTransactionOnlyAfterAbort() throws IOException {
    for (Status.Code code : Status.Code.values()) {
      ScriptedGateway gateway = new ScriptedGateway();
      gateway.secondCode = code;
      List<Server> servers = List.of(startServer(gateway), startServer(gateway));
      var addresses = servers.stream().map(server -> "127.0.0.1:" + server.getPort()).toList();
      try (HandoffClient client = HandoffClient.connect(ClientConfig.forGateways(addresses))) {
        Runnable payment = () -> client.apply(Operation.add(copyFromUtf8("key"), 1));
        switch (code) {
          case INVALID_ARGUMENT, PERMISSION_DENIED, NOT_FOUND, ALREADY_EXISTS ->
              assertThrows(OutcomeUnknownException.class, payment::run, code.name());
          case FAILED_PRECONDITION -> assertThrows(ConditionFailedException.class, payment::run);
          default -> payment.run();
        }
        int expectedCount = code == Status.Code.ABORTED ? 2 : 1;
        assertEquals(expectedCount, Set.copyOf(gateway.commits).size(), code.name());
      } finally {
        servers.forEach(Server::shutdownNow);
      }
    }
  }

  @Test
  void fullDiskEndsReruns() throws IOException {
    ScriptedGateway gateway = new ScriptedGateway();
    gateway.secondCode = Status.Code.RESOURCE_EXHAUSTED;
    gateway.cause = "disk-full";
    Server server = startServer(gateway);
    ClientConfig config = ClientConfig.forGateways(List.of("127.0.0.1:" + server.getPort()));
    try (HandoffClient client = HandoffClient.connect(config)) {
      assertThrows(
          OverloadedException.class, () -> client.apply(Operation.add(copyFromUtf8("key"), 1)));
      assertEquals(2, gateway.commits.size());
    } finally {
      server.shutdownNow();
    }
  }

  private static Server startServer(ScriptedGateway gateway) throws IOException {
    return NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(gateway)
        .build()
        .start();
  }
}
