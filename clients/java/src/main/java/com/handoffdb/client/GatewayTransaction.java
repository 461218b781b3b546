package com.handoffdb.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import handoffdb.gateway.v1.GatewayGrpc;
import handoffdb.gateway.v1.GatewayOuterClass.BeginRequest;
import handoffdb.gateway.v1.GatewayOuterClass.CommitRequest;
import handoffdb.gateway.v1.GatewayOuterClass.Derivation;
import handoffdb.gateway.v1.GatewayOuterClass.ExecuteRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ExecuteResponse;
import handoffdb.gateway.v1.GatewayOuterClass.RollbackRequest;
import io.grpc.Deadline;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** The calls of one transaction ID, and its latest token. */
final class GatewayTransaction {
  /** What all transactions of a client share. */
  record Environment(
      CallExecutor executor, Releaser releaser, RouteCache routes, Duration transactionTimeout) {}

  private final Environment environment;
  private final Route route;
  private final String id;
  private ByteString token;
  /** Is null unless {@code token} is that of {@code route} and names another transaction. */
  private Derivation derivation;

  private GatewayTransaction(Environment environment, Route route, Derivation derivation) {
    this.environment = environment;
    this.route = route;
    this.derivation = derivation;
    id = route.getTransactionId(derivation);
    token = route.token;
  }

  /** Chooses an ID on the partition of {@code key}. It calls Begin only if no route is cached. */
  static GatewayTransaction begin(
      Environment environment, ByteString key, long startTime, Deadline deadline)
      throws CallFailure {
    Route route = environment.routes().findRoute(key);
    if (route == null) {
      int timeoutMillis = (int) environment.transactionTimeout().toMillis();
      var request = BeginRequest.newBuilder().setKey(key).setTimeoutMs(timeoutMillis).build();
      route = environment.routes().addRoute(environment.executor()
          .executeRequest(new UnaryRequest<>(GatewayGrpc.getBeginMethod(), request), deadline));
    }
    return new GatewayTransaction(environment, route, route.deriveTransaction(startTime));
  }

  String getId() {
    return id;
  }

  /** Returns the response without its token. */
  ExecuteResponse executeStatement(ExecuteRequest statement, Deadline deadline) throws CallFailure {
    ExecuteResponse response = callMethod(GatewayGrpc.getExecuteMethod(),
        () -> statement.toBuilder().setToken(token).build(), deadline);
    token = response.getToken();
    derivation = null;
    return response.toBuilder().clearToken().build();
  }

  /** Returns the timestamp. Throws a CallFailure only if the transaction cannot commit. */
  long commit(List<Operation> operations, Deadline deadline) throws CallFailure {
    if (deadline.isExpired() || Thread.currentThread().isInterrupted()) {
      throw new CallFailure(Status.CANCELLED,
          "the timeout passed or the thread was interrupted before the commit was sent");
    }
    CommitRequest.Builder request = CommitRequest.newBuilder();
    operations.forEach(operation -> request.addOperations(operation.getMessage()));
    try {
      return callMethod(GatewayGrpc.getCommitMethod(), () -> request.setToken(token).build(),
          deadline).getTimestamp();
    } catch (CallFailure failure) {
      if (failure.excludesCommit()) {
        throw failure;
      }
      throw new OutcomeUnknownException(id, failure);
    }
  }

  /** Releases the locks of a transaction for which no commit can take effect. */
  void rollback() {
    var request = RollbackRequest.newBuilder().setToken(token).build();
    environment.releaser().sendRelease(
        new UnaryRequest<>(GatewayGrpc.getRollbackMethod(), request, route, derivation),
        environment.transactionTimeout());
  }

  private <Q extends Message, R> R callMethod(
      MethodDescriptor<Q, R> method, Supplier<Q> buildRequest, Deadline deadline)
      throws CallFailure {
    Q request = buildRequest.get();
    if (derivation != null && UnaryRequest.isLarge(request)) {
      // Only a Batch stream carries a derivation. An empty statement yields the derived token.
      executeStatement(ExecuteRequest.getDefaultInstance(), deadline);
      request = buildRequest.get();
    }
    try {
      return environment.executor().executeRequest(
          new UnaryRequest<>(method, request, route, derivation), deadline);
    } catch (CallFailure failure) {
      if (failure.getKey().isEmpty()) {
        // The cause may be the route's token, such as one from before an accepted loss.
        route.invalidate();
      }
      throw failure;
    }
  }
}
