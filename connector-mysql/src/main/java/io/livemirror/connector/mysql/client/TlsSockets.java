package io.livemirror.connector.mysql.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Adds TLS to a connection, as the parameters of a {@link MysqlUrl} specify. */
final class TlsSockets {
    private TlsSockets() {}

    static SSLSocket wrapSocket(MysqlUrl url, InetSocketAddress host, Socket socket) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(loadKeyManagers(url), loadTrustManagers(url), null);
            SSLSocket secure = (SSLSocket)
                    context.getSocketFactory().createSocket(socket, host.getHostString(), host.getPort(), true);
            if (url.sslMode() == MysqlUrl.SslMode.VERIFY_IDENTITY) {
                SSLParameters parameters = secure.getSSLParameters();
                parameters.setEndpointIdentificationAlgorithm("HTTPS");
                secure.setSSLParameters(parameters);
            }
            return secure;
        } catch (GeneralSecurityException exception) {
            throw new IOException("cannot use ssl-ca or ssl-keystore: " + exception.getMessage(), exception);
        }
    }

    private static KeyManager[] loadKeyManagers(MysqlUrl url) throws IOException, GeneralSecurityException {
        String path = url.parts().parameters().get("ssl-keystore");
        if (path == null) {
            return new KeyManager[0];
        }
        char[] password = url.parts()
                .parameters()
                .getOrDefault("ssl-keystore-password", "")
                .toCharArray();
        KeyStore store = KeyStore.getInstance("PKCS12");
        try (InputStream input = Files.newInputStream(Path.of(path))) {
            store.load(input, password);
        }
        KeyManagerFactory factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        factory.init(store, password);
        return factory.getKeyManagers();
    }

    private static TrustManager[] loadTrustManagers(MysqlUrl url) throws IOException, GeneralSecurityException {
        String path = url.parts().parameters().get("ssl-ca");
        if (path == null && url.sslMode() != MysqlUrl.SslMode.VERIFY_IDENTITY) {
            return new TrustManager[] {new UnverifiedTrustManager()};
        }
        KeyStore store = null;
        if (path != null) {
            store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            try (InputStream input = Files.newInputStream(Path.of(path))) {
                for (Certificate certificate :
                        CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                    store.setCertificateEntry("root" + store.size(), certificate);
                }
            }
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return factory.getTrustManagers();
    }

    /** Serves PREFERRED and REQUIRED, which encrypt without authenticating the server. */
    private static final class UnverifiedTrustManager implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authenticationType) {}

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authenticationType) {}

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
