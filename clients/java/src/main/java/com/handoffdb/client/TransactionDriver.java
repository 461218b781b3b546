package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass.ExecuteRequest;
import handoffdb.gateway.v1.GatewayOuterClass.ExecuteResponse;
import io.grpc.Deadline;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Sends a transaction's statements and commit, and replays them under a new ID in a failover. */
final class TransactionDriver {
  /** A statement or the commit. It throws a CallFailure only if nothing can have committed. */
  private interface Step<R> {
    R run(GatewayTransaction target, Deadline deadline) throws CallFailure;
  }

  /** A partition whose leaders keep failing must not occupy a call until its deadline. */
  private static final int MAX_REPLAYS_PER_STEP = 8;

  private final GatewayTransaction.Environment environment;
  private final Supplier<Deadline> deadlines;
  private final long startTime;
  private final StatementLog log = new StatementLog();
  /** The first key of the transaction, whose partition records the outcome, or null. */
  private ByteString homeKey;
  private GatewayTransaction current;
  /** The end of the transaction timeout, or null before the first statement or commit. */
  private Deadline expiry;
  /** Is set once {@code current} is a replay, whose timeout the cluster counts anew. */
  private boolean isReplayed;

  TransactionDriver(
      GatewayTransaction.Environment environment, Supplier<Deadline> deadlines, long startTime) {
    this.environment = environment;
    this.deadlines = deadlines;
    this.startTime = startTime;
  }

  /** Must precede every step. {@code key} is empty for the start of the key space. */
  void recordKey(ByteString key) {
    if (homeKey == null) {
      homeKey = key.isEmpty() ? ByteString.copyFrom(new byte[1]) : key;
    }
  }

  /** Returns the ID and ends replays, after which its status would not be the transaction's. */
  String pinId() throws CallFailure {
    if (homeKey == null) {
      throw new IllegalStateException("the transaction has no ID before its first key");
    }
    log.discardEntries();
    return runStep((target, deadline) -> target.getId());
  }

  ExecuteResponse executeStatement(ExecuteRequest statement) throws CallFailure {
    ExecuteResponse result =
        runTimedStep((target, deadline) -> target.executeStatement(statement, deadline));
    log.addEntry(statement, result);
    return result;
  }

  /** Returns the commit timestamp. */
  long commit(List<Operation> operations) throws CallFailure {
    return homeKey == null
        ? 0 : runTimedStep((target, deadline) -> target.commit(operations, deadline));
  }

  void rollback() {
    if (current != null) {
      current.rollback();
    }
  }

  /** Runs a statement or the commit, unless a replay has outlasted the transaction timeout. */
  private <R> R runTimedStep(Step<R> step) throws CallFailure {
    return runStep((target, deadline) -> {
      if (expiry == null) {
        expiry = Deadline.after(environment.transactionTimeout().toNanos(), TimeUnit.NANOSECONDS);
      } else if (isReplayed && expiry.isExpired()) {
        target.rollback();
        throw new CallFailure(Status.ABORTED,
            "the transaction timeout of " + environment.transactionTimeout() + " has passed");
      }
      return step.run(target, deadline);
    });
  }

  private <R> R runStep(Step<R> step) throws CallFailure {
    Deadline deadline = deadlines.get();
    CallFailure failover = null;
    for (int replayCount = 0; replayCount <= MAX_REPLAYS_PER_STEP; replayCount++) {
      try {
        if (current == null || failover != null) {
          current = GatewayTransaction.begin(environment, homeKey, startTime, deadline);
          if (!log.replayStatements(current, deadline)) {
            current.rollback();
            break;
          }
        }
        return step.run(current, deadline);
      } catch (CallFailure failure) {
        // Invariant: a new ID follows only a durable abort, so at most one of them commits.
        if (!failure.isFailover() || !log.isComplete()) {
          throw failure;
        }
        failover = failure;
        isReplayed = true;
      }
    }
    throw failover;
  }
}
