package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the server CPU of the workload of "handoffdb bench payments" on a temporary cluster, and
 * verifies every balance. Arguments: interactive or one-shot, payments per second or 0 to saturate,
 * and seconds.
 */
final class PaymentBenchmark {
  private static final int PARTITION_COUNT = 16;
  private static final int PARTITION_ACCOUNTS = 12_500;
  private static final int ACCOUNT_COUNT = PARTITION_COUNT * PARTITION_ACCOUNTS;
  private static final int WORKER_COUNT = 512;
  private static final int WARMUP_SECONDS = 10;
  private static final double HOT_PAYEE_RATE = 100;
  private static final double CROSS_PARTITION_FRACTION = 0.2;
  private static final long INITIAL_BALANCE = 1_000_000;

  private final HandoffClient client;
  private final boolean isOneShot;
  private final int rate;
  private final AtomicLongArray balanceChanges = new AtomicLongArray(ACCOUNT_COUNT);
  private final AtomicLong paymentCount = new AtomicLong();
  /** Decides which payees are hot. A saturating run takes it from the warmup. */
  private int expectedRate;

  private PaymentBenchmark(HandoffClient client, boolean isOneShot, int rate) {
    this.client = client;
    this.isOneShot = isOneShot;
    this.rate = rate;
    expectedRate = rate == 0 ? 30_000 : rate;
  }

  public static void main(String[] args) throws IOException {
    String splitKeys = IntStream.range(1, PARTITION_COUNT)
        .mapToObj(index -> Character.toString('a' + index))
        .collect(Collectors.joining(","));
    try (var cluster = new LocalCluster(Files.createTempDirectory(""), "--split-keys", splitKeys);
        var client = HandoffClient.connect(cluster.getConfig())) {
      var benchmark =
          new PaymentBenchmark(client, args[0].equals("one-shot"), Integer.parseInt(args[1]));
      benchmark.loadAccounts();
      benchmark.expectedRate = benchmark.runPayments(WARMUP_SECONDS).length / WARMUP_SECONDS;
      Duration startCpuTime = cluster.getCpuTime();
      int seconds = Integer.parseInt(args[2]);
      long[] latencies = benchmark.runPayments(seconds);
      Duration cpuTime = cluster.getCpuTime().minus(startCpuTime);
      benchmark.verifyRows();
      System.out.printf("verified; %d/s; server CPU %d us each; p50 %.1f ms, p99 %.1f ms%n",
          latencies.length / seconds, cpuTime.toNanos() / 1000 / latencies.length,
          latencies[latencies.length / 2] / 1e6, latencies[latencies.length / 100 * 99] / 1e6);
    }
  }

  private static ByteString getKey(int account) {
    return copyFromUtf8((char) ('a' + account % PARTITION_COUNT) + "/bench-account/" + account);
  }

  private static ByteString newValue(long number, int byteCount) {
    ByteString prefix = copyFromUtf8(number + " ");
    byte[] padding = new byte[byteCount - prefix.size()];
    ThreadLocalRandom.current().nextBytes(padding);
    return prefix.concat(ByteString.copyFrom(padding));
  }

  private void loadAccounts() {
    for (int first = 0; first < ACCOUNT_COUNT; first += 5000) {
      client.apply(IntStream.range(first, first + 5000)
          .mapToObj(account -> Operation.put(getKey(account), newValue(INITIAL_BALANCE, 100)))
          .toList());
    }
  }

  /** Returns the sorted latencies in nanoseconds, counted from the scheduled arrivals. */
  private long[] runPayments(int seconds) {
    ExecutorService executor = Executors.newFixedThreadPool(WORKER_COUNT);
    AtomicLong scheduleTime = new AtomicLong(System.nanoTime());
    long endTime = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    List<CompletableFuture<LongStream>> workers = Stream.generate(
            () -> CompletableFuture.supplyAsync(() -> runWorker(scheduleTime, endTime), executor))
        .limit(WORKER_COUNT)
        .toList();
    executor.shutdown();
    return workers.stream().flatMapToLong(CompletableFuture::join).sorted().toArray();
  }

  private LongStream runWorker(AtomicLong scheduleTime, long endTime) {
    LongStream.Builder latencies = LongStream.builder();
    while (true) {
      long arrivalTime = rate == 0
          ? System.nanoTime()
          : scheduleTime.addAndGet(
              (long) (ThreadLocalRandom.current().nextExponential() * 1e9 / rate));
      if (arrivalTime - endTime > 0) {
        return latencies.build();
      }
      while (arrivalTime - System.nanoTime() > 0) {
        LockSupport.parkNanos(arrivalTime - System.nanoTime());
      }
      runPayment();
      latencies.add(System.nanoTime() - arrivalTime);
    }
  }

  private void runPayment() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int payer = random.nextInt(ACCOUNT_COUNT);
    boolean isCrossPartition = random.nextDouble() < CROSS_PARTITION_FRACTION;
    int payee;
    do {
      payee = isCrossPartition
          ? drawRank(ACCOUNT_COUNT)
          : drawRank(PARTITION_ACCOUNTS) * PARTITION_COUNT + payer % PARTITION_COUNT;
    } while (isCrossPartition ? (payee - payer) % PARTITION_COUNT == 0 : payee == payer);
    long amount = random.nextInt(1, 100);
    double payeeRate = expectedRate * (CROSS_PARTITION_FRACTION * getShare(payee, ACCOUNT_COUNT)
        + (1 - CROSS_PARTITION_FRACTION) * getShare(payee / PARTITION_COUNT, PARTITION_ACCOUNTS));
    transferAmount(getKey(payer), getKey(payee), amount, payeeRate > HOT_PAYEE_RATE);
    balanceChanges.addAndGet(payer, -amount);
    balanceChanges.addAndGet(payee, amount);
  }

  /** Approximates a Zipf distribution with exponent 1. */
  private static int drawRank(int count) {
    return (int) (Math.pow(2.0 * count + 1, ThreadLocalRandom.current().nextDouble()) - 1) / 2;
  }

  /** Returns the probability that {@link #drawRank} returns {@code rank}. */
  private static double getShare(int rank, int count) {
    return Math.log((2.0 * rank + 3) / (2.0 * rank + 1)) / Math.log(2.0 * count + 1);
  }

  private void transferAmount(ByteString payer, ByteString payee, long amount, boolean isHot) {
    ByteString ledger = payer.concat(copyFromUtf8("/" + paymentCount.incrementAndGet()));
    if (isOneShot) {
      client.apply(Operation.insert(ledger, newValue(amount, 200)),
          Operation.addWithFloor(payer, -amount, 0), Operation.add(payee, amount));
      return;
    }
    client.runTransaction(transaction -> {
      List<Optional<ByteString>> values = transaction.getManyForUpdate(
          isHot ? List.of(ledger, payer) : List.of(ledger, payer, payee));
      transaction.put(ledger, newValue(amount, 200));
      transaction.put(payer, newValue(PaymentLoad.parseBalance(values.get(1)) - amount, 100));
      transaction.commit(isHot
          ? Operation.add(payee, amount)
          : Operation.put(payee, newValue(PaymentLoad.parseBalance(values.get(2)) + amount, 100)));
      return null;
    });
  }

  private void verifyRows() {
    KeyRange everything = KeyRange.ofPrefix(ByteString.EMPTY);
    AtomicLong rowCount = new AtomicLong();
    try (Snapshot snapshot = client.openSnapshot(everything, Duration.ofMinutes(5))) {
      snapshot.scan(everything).forEach(row -> {
        rowCount.incrementAndGet();
        String[] parts = row.key().toStringUtf8().split("/");
        if (parts.length == 3) {
          assertEquals(INITIAL_BALANCE + balanceChanges.get(Integer.parseInt(parts[2])),
              PaymentLoad.parseBalance(Optional.of(row.value())), "account " + parts[2]);
        }
      });
    }
    assertEquals(ACCOUNT_COUNT + paymentCount.get(), rowCount.get(), "row count");
  }
}
