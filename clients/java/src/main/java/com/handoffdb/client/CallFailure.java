package com.handoffdb.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import handoffdb.gateway.v1.GatewayOuterClass.ConditionReport;
import handoffdb.gateway.v1.GatewayOuterClass.Result;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The gRPC status and trailers of a failed call. It is checked, so each caller must convert it. */
final class CallFailure extends Exception {
  private static final long serialVersionUID = 1;
  private static final String KEY_TRAILER = "handoffdb-key-bin";
  private static final String CONDITIONS_TRAILER = "handoffdb-conditions-bin";
  private static final String RETRY_AFTER_TRAILER = "handoffdb-retry-after-ms";
  private static final String CAUSE_TRAILER = "handoffdb-cause";

  private final Status.Code code;
  private final HashMap<String, ByteString> trailers;
  /** The failure of the previous copy of the request, or null for the first copy. */
  private CallFailure previous;

  CallFailure(Status status, Map<String, ByteString> trailers) {
    super(describeStatus(status), status.getCause());
    code = status.getCode();
    this.trailers = new HashMap<>(trailers);
  }

  CallFailure(Status status, String message) {
    this(status.withDescription(message), Map.of());
  }

  static CallFailure fromResult(Result result) {
    Status status = Status.fromCodeValue(result.getCode()).withDescription(result.getMessage());
    return new CallFailure(status, result.getTrailersMap());
  }

  static CallFailure fromGrpcError(Throwable error) {
    Metadata metadata =
        Objects.requireNonNullElseGet(Status.trailersFromThrowable(error), Metadata::new);
    Map<String, ByteString> trailers = new HashMap<>();
    for (String name : metadata.keys()) {
      if (name.equals(KEY_TRAILER) || name.equals(CONDITIONS_TRAILER)) {
        var key = Metadata.Key.of(name, Metadata.BINARY_BYTE_MARSHALLER);
        trailers.put(name, ByteString.copyFrom(metadata.get(key)));
      } else if (name.equals(RETRY_AFTER_TRAILER) || name.equals(CAUSE_TRAILER)) {
        var key = Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
        trailers.put(name, ByteString.copyFromUtf8(metadata.get(key)));
      }
    }
    return new CallFailure(Status.fromThrowable(error), trailers);
  }

  private static String describeStatus(Status status) {
    String text = Objects.requireNonNullElse(status.getDescription(), status.getCode().name());
    return status.getCause() == null ? text : text + ": " + status.getCause().getMessage();
  }

  Status.Code getCode() {
    return code;
  }

  ByteString getKey() {
    return trailers.getOrDefault(KEY_TRAILER, ByteString.EMPTY);
  }

  ConditionReport getConditionReport() {
    try {
      return ConditionReport.parseFrom(trailers.getOrDefault(CONDITIONS_TRAILER, ByteString.EMPTY));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("trailer " + CONDITIONS_TRAILER + " is malformed", e);
    }
  }

  Duration getRetryAfter() {
    ByteString text = trailers.get(RETRY_AFTER_TRAILER);
    return text == null ? Duration.ZERO : Duration.ofMillis(Long.parseLong(text.toStringUtf8()));
  }

  boolean isFailover() {
    return code == Status.Code.ABORTED
        && ByteString.copyFromUtf8("failover").equals(trailers.get(CAUSE_TRAILER));
  }

  boolean isDiskFull() {
    return ByteString.copyFromUtf8("disk-full").equals(trailers.get(CAUSE_TRAILER));
  }

  void setPrevious(CallFailure previous) {
    this.previous = previous;
  }

  /** Reports whether resending the request cannot yield another answer. */
  boolean isFinal() {
    return switch (code) {
      case ABORTED, FAILED_PRECONDITION, INVALID_ARGUMENT -> true;
      case ALREADY_EXISTS, NOT_FOUND, PERMISSION_DENIED -> true;
      case RESOURCE_EXHAUSTED -> isDiskFull();
      default -> false;
    };
  }

  /** Reports whether no copy of a Commit with this answer can take effect. */
  boolean excludesCommit() {
    return switch (code) {
      case ABORTED, FAILED_PRECONDITION -> true;
      // A gateway with another release or configuration may have accepted an earlier copy.
      case INVALID_ARGUMENT, PERMISSION_DENIED -> previous == null;
      case RESOURCE_EXHAUSTED -> isDiskFull();
      default -> false;
    };
  }

  /** Returns the public exception for a read outside a transaction. */
  HandoffException convertForRead() {
    return code == Status.Code.ABORTED ? new SnapshotExpiredException(this) : convertToException();
  }

  /** Returns the public exception for a call that is known to have had no effects. */
  HandoffException convertToException() {
    boolean followsOverload = previous != null && previous.code == Status.Code.RESOURCE_EXHAUSTED;
    return switch (code) {
      case ABORTED, NOT_FOUND ->
          followsOverload ? new OverloadedException(previous) : new AbortedException(this);
      case FAILED_PRECONDITION -> new ConditionFailedException(this);
      case INVALID_ARGUMENT -> new InvalidRequestException(this);
      case PERMISSION_DENIED -> new PermissionDeniedException(this);
      case RESOURCE_EXHAUSTED -> new OverloadedException(this);
      default -> new UnavailableException(getMessage(), this);
    };
  }
}
