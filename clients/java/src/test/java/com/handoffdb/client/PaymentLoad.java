package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Concurrent payments without any condition that would refuse a duplicate. The final balances
 * therefore show every payment that the client has applied twice or lost.
 */
final class PaymentLoad implements AutoCloseable {
  static final String SPLIT_KEYS = "b,c,d,e,f";
  private static final int ACCOUNT_COUNT = 600;
  private static final int WORKER_COUNT = 8;

  private final HandoffClient client;
  private final String name;
  private final AtomicLongArray expectedBalances = new AtomicLongArray(ACCOUNT_COUNT);
  private final AtomicLong paymentCount = new AtomicLong();
  private final AtomicLong maxLatencyNanos = new AtomicLong();
  private final ExecutorService executor = Executors.newFixedThreadPool(WORKER_COUNT);
  private final List<CompletableFuture<Void>> workers = new ArrayList<>();
  private volatile boolean isStopping;

  PaymentLoad(ClientConfig config, String name) {
    client = HandoffClient.connect(config);
    this.name = name;
    for (int index = 0; index < WORKER_COUNT; index++) {
      workers.add(CompletableFuture.runAsync(this::runWorker, executor));
    }
    waitForPayments();
    maxLatencyNanos.set(0);
  }

  static long parseBalance(Optional<ByteString> value) {
    return value.map(text -> Long.parseLong(text.toStringUtf8().split(" ", 2)[0])).orElse(0L);
  }

  private ByteString getKey(int account) {
    return copyFromUtf8((char) ('a' + account % 6) + "/" + name + "/" + account);
  }

  private void runWorker() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    while (!isStopping) {
      int payer = random.nextInt(ACCOUNT_COUNT);
      int payee = (payer + random.nextInt(1, ACCOUNT_COUNT)) % ACCOUNT_COUNT;
      long amount = random.nextLong(1, 1_000_000);
      long startTime = System.nanoTime();
      if (random.nextBoolean()) {
        client.apply(Operation.add(getKey(payer), -amount), Operation.add(getKey(payee), amount));
      } else {
        payInteractively(getKey(payer), getKey(payee), amount);
      }
      maxLatencyNanos.accumulateAndGet(System.nanoTime() - startTime, Math::max);
      expectedBalances.addAndGet(payer, -amount);
      expectedBalances.addAndGet(payee, amount);
      paymentCount.incrementAndGet();
    }
  }

  private void payInteractively(ByteString payer, ByteString payee, long amount) {
    client.runTransaction(transaction -> {
      List<Optional<ByteString>> values = transaction.getManyForUpdate(List.of(payer, payee));
      transaction.put(payer, copyFromUtf8(Long.toString(parseBalance(values.get(0)) - amount)));
      transaction.put(payee, copyFromUtf8(Long.toString(parseBalance(values.get(1)) + amount)));
      return null;
    });
  }

  void waitForPayments() {
    long targetCount = paymentCount.get() + 500;
    LocalCluster.waitUntil("500 further payments have committed", () -> {
      workers.forEach(worker -> worker.getNow(null));
      return paymentCount.get() >= targetCount;
    });
  }

  /** Stops the payments, checks that each was applied exactly once, and returns the slowest. */
  Duration verifyPayments() {
    waitForPayments();
    isStopping = true;
    workers.forEach(CompletableFuture::join);
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      assertEquals(expectedBalances.get(account), parseBalance(client.get(getKey(account))),
          "balance of account " + account);
    }
    Duration maxLatency = Duration.ofNanos(maxLatencyNanos.get());
    System.out.printf(
        "%s: %d payments, slowest %d ms%n", name, paymentCount.get(), maxLatency.toMillis());
    return maxLatency;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    client.close();
  }
}
