"""Pays from one account to another, exactly once, through HandoffDB's gRPC gateway.

docs/gateway.md says how to generate gateway_pb2 and gateway_pb2_grpc.
"""

import argparse
import enum
import pathlib
import sys
import time
from typing import Callable, Optional, Sequence, TypeVar

import grpc

import gateway_pb2 as api
from gateway_pb2_grpc import GatewayStub

Response = TypeVar("Response")

# How long one gateway may take before the request goes to the next.
CALL_TIMEOUT_SECONDS = 3.0
RETRY_DELAY_SECONDS = 0.05
# After these codes, the identical request may be sent to any gateway.
RESENDABLE_CODES = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.CANCELLED,
    grpc.StatusCode.RESOURCE_EXHAUSTED,
}


class Gateways:
    """Sends each request to the first gateway that answers, until a deadline."""

    def __init__(self, channels: Sequence[grpc.Channel], cluster_identity: Optional[str], timeout_seconds: float) -> None:
        self._stubs = [GatewayStub(channel) for channel in channels]
        self._headers = [] if cluster_identity is None else [("handoffdb-cluster-identity", cluster_identity)]
        self._deadline = time.monotonic() + timeout_seconds

    def send_request(self, select_method: Callable[[GatewayStub], Callable[..., Response]], request: object) -> Response:
        """Returns the response. A TimeoutError leaves the effect of request unknown."""
        failure = "no attempt was made"
        while time.monotonic() < self._deadline:
            try:
                return select_method(self._stubs[0])(request, timeout=CALL_TIMEOUT_SECONDS, metadata=self._headers)
            except grpc.RpcError as error:
                if error.code() not in RESENDABLE_CODES:
                    raise
                failure = error.details()
                self.wait_before_retry(error, RETRY_DELAY_SECONDS)
            self._stubs.append(self._stubs.pop(0))
        raise TimeoutError(f"no gateway answered before the deadline: {failure}")

    def wait_before_retry(self, error: grpc.RpcError, min_delay_seconds: float = 0.0) -> None:
        """Sleeps for the delay that the trailers of error request, but not past the deadline."""
        requested_ms = int(dict(error.trailing_metadata() or ()).get("handoffdb-retry-after-ms", 0))
        delay_seconds = max(min_delay_seconds, requested_ms / 1000)
        time.sleep(max(0.0, min(delay_seconds, self._deadline - time.monotonic())))


class Transaction:
    """One attempt. Its whole state is the token, so it depends on no gateway."""

    def __init__(self, gateways: Gateways, key: bytes, timeout_ms: int, previous_token: bytes) -> None:
        request = api.BeginRequest(key=key, timeout_ms=timeout_ms, previous_token=previous_token)
        response: api.BeginResponse = gateways.send_request(lambda stub: stub.Begin, request)
        self._gateways = gateways
        self.id: str = response.transaction_id
        self.token: bytes = response.token

    def read_for_update(self, *keys: bytes) -> list[Optional[bytes]]:
        """Locks keys and returns their values, with None for an absent key."""
        request = api.ExecuteRequest(token=self.token, reads=[api.Read(key=key, for_update=True) for key in keys])
        response: api.ExecuteResponse = self._gateways.send_request(lambda stub: stub.Execute, request)
        self.token = response.token
        return [value.value if value.found else None for value in response.values]

    def commit_rows(self, rows: dict[bytes, bytes]) -> None:
        """Writes rows and commits."""
        operations = [api.Operation(kind=api.Operation.PUT, key=key, value=value) for key, value in rows.items()]
        self._gateways.send_request(lambda stub: stub.Commit, api.CommitRequest(token=self.token, operations=operations))

    def roll_back(self) -> None:
        self._gateways.send_request(lambda stub: stub.Rollback, api.RollbackRequest(token=self.token))


class Result(enum.Enum):
    PAID = "paid"
    ALREADY_PAID = "already paid"
    INSUFFICIENT_FUNDS = "insufficient funds"
    DECLINED = "declined"


def attempt_payment(transaction: Transaction, arguments: argparse.Namespace) -> Result:
    ledger_key = f"{arguments.payer}/ledger/{arguments.order}".encode()
    payer_key, payee_key = get_balance_key(arguments.payer), get_balance_key(arguments.payee)
    ledger_row, payer_value, payee_value = transaction.read_for_update(ledger_key, payer_key, payee_key)
    payer_balance, payee_balance = int(payer_value or 0), int(payee_value or 0)
    if ledger_row is not None or payer_balance < arguments.amount:
        # What a transaction has read is certain only once it commits.
        transaction.commit_rows({})
        return Result.INSUFFICIENT_FUNDS if ledger_row is None else Result.ALREADY_PAID
    if arguments.confirm:
        print(f"transaction {transaction.id} has locked a balance of {payer_balance}. Pay? [y/n]", flush=True)
        if sys.stdin.readline().strip() != "y":
            transaction.roll_back()
            return Result.DECLINED
    transaction.commit_rows({
        ledger_key: f"{arguments.amount} to {arguments.payee}".encode(),
        payer_key: b"%d" % (payer_balance - arguments.amount),
        payee_key: b"%d" % (payee_balance + arguments.amount),
    })
    return Result.PAID


def run_payment(gateways: Gateways, arguments: argparse.Namespace) -> Result:
    """Repeats the payment until it does not abort. Each attempt keeps the age of the first."""
    previous_token = b""
    while True:
        transaction = Transaction(gateways, get_balance_key(arguments.payer), int(arguments.timeout * 1000), previous_token)
        try:
            return attempt_payment(transaction, arguments)
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.ABORTED:
                raise
            print(f"rerunning: {error.details()}", flush=True)
            previous_token = transaction.token
            gateways.wait_before_retry(error)


def get_balance_key(account: str) -> bytes:
    return f"{account}/balance".encode()


def open_channel(address: str, certificate_directory: Optional[pathlib.Path]) -> grpc.Channel:
    if certificate_directory is None:
        return grpc.insecure_channel(address)
    authority, key, certificate = ((certificate_directory / name).read_bytes() for name in ("ca.crt", "tls.key", "tls.crt"))
    return grpc.secure_channel(address, grpc.ssl_channel_credentials(authority, key, certificate))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", required=True, help="comma-separated HOST:PORT of one or more gateways")
    parser.add_argument("--cluster-identity", help="use only gateways of the cluster with this identity")
    parser.add_argument("--certs-dir", type=pathlib.Path, help="directory with ca.crt, tls.crt and tls.key")
    parser.add_argument("--timeout", type=float, default=30.0, help="seconds for the whole payment")
    parser.add_argument("--confirm", action="store_true", help="ask before the commit, while the accounts are locked")
    parser.add_argument("order", help="ID under which the payment is made at most once")
    parser.add_argument("payer")
    parser.add_argument("payee")
    parser.add_argument("amount", type=int)
    arguments = parser.parse_args()
    if arguments.amount <= 0 or arguments.timeout <= 0 or arguments.payer == arguments.payee:
        parser.error("expected a positive amount and timeout, and two different accounts")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    channels = [open_channel(address, arguments.certs_dir) for address in arguments.gateways.split(",")]
    try:
        result = run_payment(Gateways(channels, arguments.cluster_identity, arguments.timeout), arguments)
    except TimeoutError as error:
        sys.exit(f"{error}\nThe outcome is unknown. Repeating order {arguments.order} is safe.")
    print(result.value)
    sys.exit(0 if result in (Result.PAID, Result.ALREADY_PAID) else 1)


if __name__ == "__main__":
    main()
