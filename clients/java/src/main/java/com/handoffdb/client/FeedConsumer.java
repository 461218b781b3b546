package com.handoffdb.client;

/** Processes each commit of a feed exactly once. Its methods run on the thread of the reader. */
public interface FeedConsumer {
  /** Prepares the effects of {@code event}, which must not become permanent yet. */
  void stageEvent(FeedEvent event);

  /**
   * Stores the staged effects atomically with {@code cursor}. They are then exactly those of the
   * commits up to {@code resolvedTimestamp}.
   *
   * @return whether to continue reading
   */
  boolean commitCursor(String cursor, long resolvedTimestamp);

  /** Forgets the events since the last cursor, because the stream has ended or starts again. */
  void discardStagedEvents();
}
