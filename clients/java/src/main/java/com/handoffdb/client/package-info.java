/**
 * The Java client of HandoffDB, which talks to the nodes' gRPC gateways.
 *
 * <p>Start with {@link com.handoffdb.client.HandoffClient}. A transaction that throws {@link
 * com.handoffdb.client.OutcomeUnknownException} may have committed. After any other {@link
 * com.handoffdb.client.HandoffException} it has no effects.
 */
package com.handoffdb.client;
