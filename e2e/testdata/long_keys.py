"""Checks that errors about long input reach a caller with gRPC's default metadata limit."""

import sys
from typing import Callable, Union

import grpc

import gateway_pb2 as api
from gateway_pb2_grpc import GatewayStub

MAX_KEY_BYTES = 4096


def require_code(expected: grpc.StatusCode, call: Callable[[], object]) -> dict[str, Union[str, bytes]]:
    """Returns the trailers of a call that must fail with the code expected."""
    try:
        call()
    except grpc.RpcError as error:
        assert error.code() == expected, f"code is {error.code()} ({error.details()[:200]}), expected {expected}"
        return dict(error.trailing_metadata())
    raise AssertionError(f"call succeeded, expected {expected}")


def check_key(stub: GatewayStub, key: bytes) -> None:
    def commit_operations(*kinds: int) -> None:
        token = stub.Begin(api.BeginRequest(key=key)).token
        stub.Commit(api.CommitRequest(token=token, operations=[api.Operation(kind=kind, key=key) for kind in kinds]))

    trailers = require_code(grpc.StatusCode.FAILED_PRECONDITION, lambda: commit_operations(api.Operation.REQUIRE_PRESENT))
    assert trailers["handoffdb-key-bin"] == key, "the trailer differs from the key"
    require_code(grpc.StatusCode.INVALID_ARGUMENT, lambda: commit_operations(api.Operation.PUT, api.Operation.ADD))
    require_code(grpc.StatusCode.INVALID_ARGUMENT, lambda: commit_operations(api.Operation.ADD, api.Operation.DELETE))
    require_code(grpc.StatusCode.INVALID_ARGUMENT, lambda: list(stub.Scan(api.ScanRequest(range=api.Range(start=key, end=key[:-1])))))


def main() -> None:
    stub = GatewayStub(grpc.insecure_channel(sys.argv[1]))
    for key in (b"\xff" * 2000, b"\xff" * MAX_KEY_BYTES, b"%" * MAX_KEY_BYTES, "é".encode() * (MAX_KEY_BYTES // 2)):
        check_key(stub, key)
    require_code(grpc.StatusCode.INVALID_ARGUMENT, lambda: stub.GetStatus(api.GetStatusRequest(transaction_id="é" * 100_000)))


if __name__ == "__main__":
    main()
