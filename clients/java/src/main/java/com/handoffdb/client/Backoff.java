package com.handoffdb.client;

import io.grpc.Deadline;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The growing, jittered delays between the attempts of one call or transaction. */
final class Backoff {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  /** An attempt with less time than this would probably end with an unknown outcome. */
  private static final long MIN_ATTEMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Deadline deadline;
  private long delayNanos = TimeUnit.MILLISECONDS.toNanos(1);

  Backoff(Deadline deadline) {
    this.deadline = deadline;
  }

  /**
   * Sleeps for at least {@code minDelay}. Returns false if that leaves no time for an attempt, or
   * if the thread is interrupted, which it then remains.
   */
  boolean waitForNextAttempt(Duration minDelay) {
    long sleepNanos = Math.max(minDelay.toNanos(), delayNanos)
        + ThreadLocalRandom.current().nextLong(delayNanos / 2);
    delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    if (sleepNanos + MIN_ATTEMPT_NANOS > deadline.timeRemaining(TimeUnit.NANOSECONDS)) {
      return false;
    }
    try {
      TimeUnit.NANOSECONDS.sleep(sleepNanos);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
