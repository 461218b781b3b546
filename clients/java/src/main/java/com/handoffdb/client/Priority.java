package com.handoffdb.client;

/** The share of a busy node that a client's calls get. It does not affect lock conflicts. */
public enum Priority {
  /** The default. */
  NORMAL,
  /** The capacity that other calls leave, and a small share of a saturated node. */
  BATCH
}
