package com.handoffdb.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.ByteString;
import com.handoffdb.example.Payment;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TlsTest {
  @Test
  void enforcesCertificatesAndRoles(@TempDir Path directory) {
    ByteString key = copyFromUtf8("alice/balance");
    try (LocalCluster cluster = new LocalCluster(directory, "--tls");
        HandoffClient application = connectAs(cluster, "application");
        HandoffClient reader = connectAs(cluster, "reader")) {
      application.apply(Operation.add(key, 100));
      assertTrue(Payment.payOrder(application, "order-1", "alice", "zoe", 30));
      assertThrows(PermissionDeniedException.class, () -> reader.apply(Operation.delete(key)));
      assertEquals(70, PaymentLoad.parseBalance(reader.get(key)));
      try (Snapshot snapshot = reader.openSnapshot(KeyRange.ofPrefix(key), Duration.ofMinutes(1))) {
        assertEquals(70, PaymentLoad.parseBalance(snapshot.get(key)));
      }
      assertThrows(UnavailableException.class, () -> HandoffClient.connect(cluster.getConfig()));
    }
  }

  private static HandoffClient connectAs(LocalCluster cluster, String role) {
    return HandoffClient.connect(
        cluster.getConfig().withCertsDirectory(cluster.directory.resolve("certs").resolve(role)));
  }
}
