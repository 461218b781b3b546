package com.handoffdb.client;

import io.grpc.Metadata;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.MetadataUtils;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** Creates the gRPC channels of a configuration. */
final class Channels {
  private static final Metadata.Key<String> CLUSTER_IDENTITY_HEADER =
      Metadata.Key.of("handoffdb-cluster-identity", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> PRIORITY_HEADER =
      Metadata.Key.of("handoffdb-priority", Metadata.ASCII_STRING_MARSHALLER);
  /** A connection that answers nothing is replaced after twice this time. */
  private static final long KEEPALIVE_SECONDS = 10;
  /** An adaptive window would make the gateway answer a ping after nearly every response. */
  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;

  private Channels() {}

  static NettyChannelBuilder newBuilder(String address, ClientConfig config) {
    if (!address.matches("[^\\s/,]+:\\d{1,5}")) {
      throw new IllegalArgumentException("gateway is \"" + address + "\", expected HOST:PORT");
    }
    Metadata headers = new Metadata();
    if (config.clusterIdentity != null) {
      headers.put(CLUSTER_IDENTITY_HEADER, config.clusterIdentity);
    }
    if (config.priority == Priority.BATCH) {
      headers.put(PRIORITY_HEADER, "batch");
    }
    // No callback of this package blocks or runs application code, so none needs a thread pool.
    NettyChannelBuilder builder = NettyChannelBuilder.forTarget(address)
        .directExecutor()
        .disableRetry()
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
        .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers));
    return config.certsDirectory == null
        ? builder.usePlaintext()
        : builder.sslContext(loadCertificates(config.certsDirectory));
  }

  private static SslContext loadCertificates(Path directory) {
    try {
      return GrpcSslContexts.forClient()
          .protocols("TLSv1.3")
          .trustManager(directory.resolve("ca.crt").toFile())
          .keyManager(directory.resolve("tls.crt").toFile(), directory.resolve("tls.key").toFile())
          .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("cannot load the certificates in " + directory, e);
    }
  }
}
