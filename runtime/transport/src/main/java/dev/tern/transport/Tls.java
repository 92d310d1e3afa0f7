package dev.tern.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Certificates, loaded. A node is whoever holds a certificate that the cluster's authority signed,
 * and whose organisation (O) is the cluster's name. Files are PEM.
 */
public final class Tls {
  /** A node's dial offers this by ALPN, so that it is known for one before anything is paid. */
  static final String NODE_PROTOCOL = "tern-node";

  private static final String VERSION = "TLSv1.3";

  private final @Nullable SslContext dialling;
  private final @Nullable SslContext accepting;

  private Tls(@Nullable SslContext dialling, @Nullable SslContext accepting) {
    this.dialling = dialling;
    this.accepting = accepting;
  }

  /** For a client, which checks the nodes' certificates and has none of its own. */
  public static Tls ofClient(Path authority) {
    return new Tls(
        build(SslContextBuilder.forClient().trustManager(authority.toFile()).protocols(VERSION)),
        null);
  }

  /** As {@link #ofClient}, with what the file holds whenever it is asked. */
  public static Supplier<Tls> ofClientFollowing(Path authority) {
    ReloadingFiles<Tls> trust = new ReloadingFiles<>(List.of(authority), () -> ofClient(authority));
    return () -> {
      trust.refresh();
      return trust.get();
    };
  }

  /** For a node's own port, to which clients come too, so a certificate is only asked for. */
  public static Tls ofNode(Path authority, Path certificate, Path key) {
    return new Tls(
        build(
            SslContextBuilder.forClient()
                .keyManager(certificate.toFile(), key.toFile())
                .trustManager(authority.toFile())
                .protocols(VERSION)),
        build(
            SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .trustManager(authority.toFile())
                .clientAuth(ClientAuth.OPTIONAL)
                .protocols(VERSION)));
  }

  /**
   * For the HTTP port. It asks for no certificate, or browsers would ask their users for one. It
   * has BoringSSL where that runs, whose handshakes cost far less.
   */
  public static Tls ofWeb(Path certificate, Path key) {
    return new Tls(
        null,
        build(
            SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                .protocols(VERSION, "TLSv1.2"),
            OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK));
  }

  /** The JDK's engine is the cheaper on a connection that lasts and is busy. */
  private static SslContext build(SslContextBuilder builder) {
    return build(builder, SslProvider.JDK);
  }

  private static SslContext build(SslContextBuilder builder, SslProvider engine) {
    try {
      return builder.sslProvider(engine).build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("the certificate or its key is not usable", e);
    }
  }

  /** The first handler of an accepted channel. Plain text gets the refusal, and nothing else. */
  public ChannelHandler gate(byte[] refusal, HandshakePacer pacer) {
    return new TlsGate(this, refusal, pacer);
  }

  /** Only the HTTP port accepts and never dials. */
  boolean takesNodes() {
    return dialling != null && accepting != null;
  }

  SslHandler accept(Channel channel, HandshakeQueue queue) {
    return Objects.requireNonNull(accepting)
        .newHandler(channel.alloc(), queue.handshakeOf(channel));
  }

  /**
   * The handler checks that the certificate names the host.
   *
   * @param answered hears, on the channel's loop, of each step that the other end has taken
   */
  SslHandler dial(Channel channel, String host, int port, Runnable answered) {
    Executor steps =
        work -> {
          answered.run();
          HandshakeQueue.DIALS.finish(channel, work);
        };
    SslHandler handler =
        Objects.requireNonNull(dialling).newHandler(channel.alloc(), host, port, steps);
    if (takesNodes()) {
      SSLParameters offer = handler.engine().getSSLParameters();
      offer.setApplicationProtocols(new String[] {NODE_PROTOCOL});
      handler.engine().setSSLParameters(offer);
    }
    return handler;
  }

  /** Whether the other end has proved to be a node of this cluster. */
  static boolean reachesNodeOf(String cluster, Channel channel) {
    try {
      var chain = channel.pipeline().get(SslHandler.class).engine().getSession();
      return chain.getPeerCertificates()[0] instanceof X509Certificate own && isOf(cluster, own);
    } catch (SSLPeerUnverifiedException noCertificate) {
      return false;
    }
  }

  /** Whether a certificate names this cluster. */
  public static boolean isOf(String cluster, X509Certificate certificate) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .anyMatch(part -> part.getType().equals("O") && part.getValue().equals(cluster));
    } catch (InvalidNameException e) {
      return false;
    }
  }

  /** The innermost reason is the one that names the certificate's fault. */
  static String reasonFor(Throwable failure) {
    return failure.getCause() == null
        ? String.valueOf(failure.getMessage())
        : reasonFor(failure.getCause());
  }

  /** The failure of TLS behind an exception in a pipeline, if that is what it is. */
  public static @Nullable SSLException failureIn(Throwable cause) {
    return cause instanceof SSLException failure
        ? failure
        : cause.getCause() instanceof SSLException wrapped ? wrapped : null;
  }
}
