package com.handoffdb.client;

/**
 * The code of a transaction. It may run several times, and so must have no other side effects.
 *
 * @param <T> the type of its result
 * @param <E> the checked exception that it throws, if any
 */
@FunctionalInterface
public interface TransactionBody<T, E extends Exception> {
  /** Runs one attempt. It may call {@link Transaction#commit} itself, to pass operations. */
  T run(Transaction transaction) throws E;
}
