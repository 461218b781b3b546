package com.handoffdb.example;

import static com.google.protobuf.ByteString.copyFromUtf8;

import com.google.protobuf.ByteString;
import com.handoffdb.client.ClientConfig;
import com.handoffdb.client.ConditionFailedException;
import com.handoffdb.client.HandoffClient;
import com.handoffdb.client.Operation;
import java.nio.file.Path;
import java.util.List;

/** Makes an exactly-once payment. Running it again with the same order pays nothing more. */
public final class Payment {
  private Payment() {}

  /** Returns true if {@code order} is paid, now or before, and false for insufficient funds. */
  public static boolean payOrder(
      HandoffClient client, String order, String payer, String payee, long amount) {
    if (amount < 1) {
      throw new IllegalArgumentException("amount is " + amount + ", expected at least 1");
    }
    ByteString ledgerKey = copyFromUtf8(payer + "/ledger/" + order);
    try {
      client.apply(
          Operation.insert(ledgerKey, copyFromUtf8(amount + " to " + payee)),
          Operation.addWithFloor(copyFromUtf8(payer + "/balance"), -amount, 0),
          Operation.add(copyFromUtf8(payee + "/balance"), amount));
      return true;
    } catch (ConditionFailedException e) {
      // The exception describes only one partition, which may not be that of the ledger row.
      return e.hasFailed(ledgerKey) || !e.hasPassed(ledgerKey) && client.get(ledgerKey).isPresent();
    }
  }

  /** Takes GATEWAYS ORDER PAYER PAYEE AMOUNT, and optionally a directory of certificates. */
  public static void main(String[] args) {
    if (args.length != 5 && args.length != 6) {
      System.err.println("usage: Payment HOST:PORT,... ORDER PAYER PAYEE AMOUNT [CERTS_DIRECTORY]");
      System.exit(2);
    }
    ClientConfig config = ClientConfig.forGateways(List.of(args[0].split(",")));
    if (args.length == 6) {
      config = config.withCertsDirectory(Path.of(args[5]));
    }
    try (HandoffClient client = HandoffClient.connect(config)) {
      boolean isPaid = payOrder(client, args[1], args[2], args[3], Long.parseLong(args[4]));
      System.out.println(isPaid ? "paid" : "insufficient funds");
    }
  }
}
